// Renders the status page from the responses of /v1/status, /v1/ring and /v1/status/history.

import {
  PARTITION_COUNT, createChart, createElement, createRing, createTimeline, formatBytes, formatCount, formatDuration,
  formatNumber, formatTime, setContent,
} from './graphics.js';
import { renderNotices } from './notices.js';

// The colors of nodes, by rising urgency. EVICTED and REMOVED are the states of former members, and
// NOT_READY and IMPAIRED refine the state ALIVE.
const COLORS = ['REMOVED', 'ALIVE', 'NOT_READY', 'BUSY', 'SUSPECT', 'SLOW', 'EVICTED', 'IMPAIRED', 'DOWN'];
const MAX_LABELED_TILES = 24;
const MAX_TABLE_ROWS = 30;
const CHARTS = [
  ['Writes', 'per second, this node', [
    { label: 'coordinated', field: 'writes_rate', className: 'series-0' },
    { label: 'as replica', field: 'replica_writes_rate', className: 'series-1' },
    { label: 'stale', field: 'stale_writes_rate', className: 'series-2' },
    { label: 'failed', field: 'failed_writes_rate', className: 'failure' }]],
  ['Reads', 'per second, this node', [
    { label: 'coordinated', field: 'reads_rate', className: 'series-0' },
    { label: 'failed', field: 'failed_reads_rate', className: 'failure' }]],
  ['Latency', 'p99 in ms, this node', [
    { label: 'write', field: 'write_p99_ms', className: 'series-0' },
    { label: 'read', field: 'read_p99_ms', className: 'series-1' },
    { label: 'fsync', field: 'commit_p99_ms', className: 'series-2' }]],
  ['Repair', 'sent per second, this node', [
    { label: 'bytes', field: 'repair_bytes_rate', className: 'series-0' },
    { label: 'records', field: 'repair_records_rate', className: 'series-1' }]],
];

const createBadge = (state, text = state) => createElement('span', { class: `badge ${state}` }, text);
const countState = (nodes, state) => nodes.filter((node) => node.state === state).length;
const computeUrgency = (node) => COLORS.indexOf(node.color);
const isNotReady = (node) => node.state === 'ALIVE' && !node.ready;

function describeRole(node) {
  if (!node.in_ring) return node.reason ? '' : 'not in the ring';
  if (node.transition !== 'NONE') return node.transition.toLowerCase();
  if (node.maintenance_until) return 'in maintenance';
  return node.voting || node.state === 'DOWN' ? '' : 'not voting';
}

function describeNode(node) {
  if (node.reason) return node.reason === 'EVICTED' ? 'its keys moved to other nodes; restart or remove it' : 'an operator removed it';
  const evidence = isNotReady(node) ? node.not_ready_reason : node.evidence;
  const since = node.state === 'ALIVE' ? '' : ` (since ${formatTime(node.state_since_ms)})`;
  const causes = node.problems.map((problem) => problem.cause).filter((cause) => cause !== evidence);
  const role = describeRole(node);
  const until = role === 'in maintenance' ? ` until ${formatTime(Date.parse(node.maintenance_until))}` : '';
  return [role + until, ...causes, `${isNotReady(node) ? 'not ready: ' : ''}${evidence}${since}`].filter(Boolean).join('; ');
}

/** Returns the replica sets whose keys are unavailable, or that refuse new keys. */
function findImpairedSets(status, ring) {
  const isImpaired = new Uint8Array(PARTITION_COUNT);
  [...status.unavailable_ranges, ...status.full_ranges].forEach(([first, last]) => isImpaired.fill(1, first, last + 1));
  return new Set(ring.replica_sets.filter((set) => set.ranges.some(([first]) => isImpaired[first])));
}

/** An ALIVE node is IMPAIRED if it has a fault, and some of its keys are unavailable or full. */
function selectColor(node, impairedDiskIds) {
  if (node.state !== 'ALIVE') return node.state;
  if (impairedDiskIds.has(node.disk_id) && (!node.ready || node.problems.length > 0)) return 'IMPAIRED';
  return node.ready ? 'ALIVE' : 'NOT_READY';
}

/** Returns the worst state of any key, as a text and the class of its color. */
function describeKeys({ epoch, partitions, full_partitions: fullCount, cluster, cutoffs }) {
  const formatShare = (count) => `${Number((100 * count / PARTITION_COUNT).toPrecision(3))}% of the keys`;
  if (epoch === 0) return ['No ring yet', 'BUSY'];
  if (partitions.unavailable > 0) return [`${formatShare(partitions.unavailable)} are unavailable`, 'DOWN'];
  if (fullCount > 0) return [`${formatShare(fullCount)} are on full nodes, which refuse new keys`, 'DOWN'];
  if (cluster.failed_writes_per_second + cluster.failed_reads_per_second > 0) return ['Requests are failing', 'DOWN'];
  if (cutoffs?.some((cutoff) => cutoff.state === 'failed')) return ['All keys are available; a billing cut-off has failed', 'DOWN'];
  if (partitions.degraded > 0) return [`All keys are available; ${formatShare(partitions.degraded)} are degraded`, 'BUSY'];
  return ['All keys have three healthy homes', 'ALIVE'];
}

function formatKeyCount({ record_count: recordCount, counted_partitions: countedCount }) {
  if (countedCount === 0) return 'unknown';
  return `${countedCount < PARTITION_COUNT ? 'about ' : ''}${formatCount(recordCount)}`;
}

function renderHeadline(text, className) {
  setContent('headline', text);
  document.getElementById('headline').className = className;
  document.title = `${text} · Lumen`;
}

export function renderUnknownState(text) {
  renderHeadline(text, 'DOWN');
  setContent('summary');
}

function renderOverview(status, nodes) {
  const { partitions, cluster } = status;
  const members = nodes.filter((node) => status.epoch === 0 || node.in_ring || node.state === 'EVICTED');
  const abnormalStates = COLORS.filter((state) => state !== 'ALIVE' && countState(members, state) > 0);
  const notReadyCount = members.filter(isNotReady).length;
  const createValue = (text, label, className = '') =>
    createElement('span', { class: className }, createElement('b', {}, text), label);
  const failedCount = cluster.failed_writes_per_second + cluster.failed_reads_per_second;
  renderHeadline(...describeKeys(status));
  setContent('summary', [
    `${formatCount(members.filter((node) => node.voting).length)} of ${formatCount(members.length)} nodes voting`,
    ...notReadyCount > 0 ? [`${formatCount(notReadyCount)} not ready`] : [],
    ...abnormalStates.map((state) => `${formatCount(countState(members, state))} ${state.toLowerCase()}`),
  ].join(' · '));
  document.getElementById('summary').className = abnormalStates.at(-1) ?? (notReadyCount > 0 ? 'NOT_READY' : '');
  setContent('identity', `Served by ${status.name} · cluster ${status.cluster_id ?? 'none'}`);
  setContent('totals',
    createValue(formatKeyCount(cluster), 'keys'),
    createValue(formatNumber(cluster.writes_per_second), 'writes/s'),
    createValue(formatNumber(cluster.reads_per_second), 'reads/s'),
    createValue(formatNumber(failedCount), 'failures/s', failedCount > 0 ? 'DOWN' : ''),
    createValue(formatCount(partitions.healthy), 'healthy partitions', partitions.healthy > 0 ? 'ALIVE' : ''),
    createValue(formatCount(partitions.degraded), 'degraded', partitions.degraded > 0 ? 'BUSY' : ''),
    createValue(formatCount(partitions.unavailable), 'unavailable', partitions.unavailable > 0 ? 'DOWN' : ''));
}

function createTile(node, isCompact, filter) {
  const label = [node.state, describeRole(node) || (isNotReady(node) ? 'not ready' : '')].filter(Boolean).join(', ');
  const attributes = {
    class: `tile ${node.color}`,
    title: `${node.label}: ${node.state}; ${describeNode(node)}`,
    'aria-label': `${node.label}: ${label}`,
    'aria-pressed': node.name === filter,
    'data-name': node.name,
  };
  if (!isCompact) return createElement('button', attributes, createElement('span', {}, node.label), createElement('span', {}, label));
  if (node.color === 'ALIVE') return createElement('button', attributes);
  return createElement('button', attributes, node.state === 'ALIVE' ? '!' : node.state[0]);
}

function renderRacks(nodes, filter) {
  const isCompact = nodes.length > MAX_LABELED_TILES;
  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([left], [right]) => left.localeCompare(right));
  const groups = Map.groupBy(nodes.toSorted((left, right) => computeUrgency(left) - computeUrgency(right)), (node) => node.color);
  setContent('legend', [...groups].map(([color, group]) =>
    createBadge(color, `${formatCount(group.length)} ${color.replace('_', ' ')}`)));
  setContent('racks', racks.map(([rack, members]) => createElement('div', {},
    createElement('p', {}, rack, createElement('span', { class: 'muted' },
      ` · ${members.filter((node) => node.ready).length} of ${members.length - countState(members, 'REMOVED')} ready`)),
    createElement('div', { class: isCompact ? 'tiles compact' : 'tiles' },
      members.map((node) => createTile(node, isCompact, filter))))));
}

function renderHistory(events) {
  // Oldest first, so that a new event changes no other row. The style sheet reverses them.
  const rows = events.map((event) => createElement('li', {},
    createElement('span', { class: 'muted' }, formatTime(event.time_ms)),
    createBadge(event.new_state ?? event.kind),
    createElement('span', {}, event.text)));
  setContent('history', rows.length > 0 ? rows : createElement('p', { class: 'muted' }, 'No events.'));
}

function createRow(node, stateEvents, timeWindow) {
  const createCell = (label, text) => createElement('td', { 'data-label': label }, text ?? '');
  const hasUsage = node.memory_bytes != null;
  return createElement('tr', {},
    createElement('td', { title: `${node.name}, disk ${node.disk_id}` }, node.label),
    createElement('td', {}, createBadge(node.color, node.state)),
    createElement('td', {}, node.rack),
    createElement('td', { class: 'muted' }, node.address ?? ''),
    createCell('share', node.share ? `${(100 * node.share).toFixed(node.share < 0.1 ? 2 : 1)}%` : null),
    createCell('memory', hasUsage ? `${formatBytes(node.memory_bytes)} of ${formatBytes(node.memory_limit_bytes)}` : null),
    createCell('disk', hasUsage ? `${formatBytes(node.disk_bytes)}, ${formatBytes(node.disk_free_bytes)} free` : null),
    createCell('phi', node.phi?.toFixed(1)),
    createElement('td', { class: 'timeline' }, node.reason ? '' : createTimeline(node, stateEvents, timeWindow)),
    createElement('td', { class: 'evidence' }, describeNode(node)));
}

/** Lists the nodes that need attention first. */
function renderTable(status, matchingNodes, timeWindow, showsAllNodes) {
  const eventsByName = Map.groupBy(status.events.filter((event) => event.new_state), (event) => event.node);
  const isLong = matchingNodes.length > MAX_TABLE_ROWS;
  const computePriority = (node) => 8 * computeUrgency(node)
    + 4 * (describeRole(node) !== '' || node.problems?.length > 0)
    + (isLong ? 2 * eventsByName.has(node.name) + (node.phi != null) : 0);
  const nodes = matchingNodes.toSorted((left, right) => computePriority(right) - computePriority(left))
    .slice(0, showsAllNodes ? undefined : MAX_TABLE_ROWS);
  const eventsByDiskId = Map.groupBy([...eventsByName.values()].flat(), (event) => event.disk_id);
  setContent('nodes', nodes.map((node) => createRow(node, eventsByDiskId.get(node.disk_id) ?? [], timeWindow)));
  setContent('timeline-heading', `State and phi, last ${formatDuration(timeWindow.millis)}`);
  setContent('node-count',
    `Showing ${formatCount(nodes.length)} of ${formatCount(matchingNodes.length)} nodes, problems first. `,
    `Phi is known for the peers that ${status.name} observes directly. `,
    'A timeline is blank where this node has no evidence.');
  document.getElementById('show-all').hidden = nodes.length === matchingNodes.length;
}

/** Returns the words by which the filter finds a node: all that its tile and its row say, and its flags. */
function createSearchText(node) {
  return [node.name, node.rack, node.state, node.color, node.address, describeNode(node),
    node.voting ? '' : 'not voting', node.ready ? '' : 'not ready', node.maintenance_until ? 'in maintenance' : '',
    ...node.problems?.map((problem) => problem.code) ?? []].join(' ').toLowerCase();
}

/** A filter that equals a name selects that node alone, so that node-1 does not match node-10. */
function filterNodes(nodes, filter) {
  const named = nodes.filter((node) => node.name === filter);
  if (named.length > 0) return named;
  return filter === '' ? nodes : nodes.filter((node) => createSearchText(node).includes(filter.toLowerCase()));
}

/** Adds each node's label: its name, and which disk it is if the name has two. */
function labelNodes(nodes) {
  const nodesByName = Map.groupBy(nodes, (node) => node.name);
  return nodes.map((node) => {
    const isNew = node.in_ring ? node.transition === 'JOINING' : node.state !== 'DOWN';
    const disk = nodesByName.get(node.name).length === 1 ? '' : ` (${isNew ? 'new' : 'old'} disk)`;
    return { ...node, label: node.name + disk };
  });
}

export function renderPage(response, ring, samples, filter, showsAllNodes) {
  const status = { ...response, nodes: labelNodes(response.nodes) };
  const names = new Set(status.nodes.map((node) => node.name));
  const formerNodes = status.former_nodes.filter((node) => !names.has(node.name));
  const impairedSets = findImpairedSets(status, ring);
  const impairedDiskIds = new Set([...impairedSets].flatMap((set) => set.homes));
  const nodes = [...status.nodes, ...formerNodes.map((node) => ({ ...node, state: node.reason, label: node.name }))]
    .map((node) => ({ ...node, color: selectColor(node, impairedDiskIds), serving: node.disk_id === status.disk_id }));
  const nodesByDiskId = new Map(nodes.map((node) => [node.disk_id, node]));
  const matchingNodes = filterNodes(nodes, filter);
  const endTime = samples.at(-1)?.time ?? 0;
  const millis = Math.max(30000, endTime - (samples[0]?.time ?? 0));
  const timeWindow = { samples, endTime, endUnixMillis: status.time_ms - (status.receiveTime - endTime), millis };
  const rackNames = ring.replica_sets[0]?.homes.map((diskId) => nodesByDiskId.get(diskId)?.rack);
  renderOverview(status, nodes);
  renderNotices(status, ring, nodesByDiskId);
  setContent('ring', createRing(ring, nodesByDiskId, new Set(matchingNodes), impairedSets));
  setContent('ring-caption', rackNames ? `Homes from outside to inside: ${rackNames.join(', ')}.` : '',
    impairedSets.size > 0 ? ' Light red marks the running homes of keys that are unavailable or full.' : '',
    status.moving_partitions > 0 ? ' Blue marks the partitions that move.' : '');
  renderRacks(nodes, filter);
  renderHistory(status.events);
  setContent('charts', CHARTS.map((chart) => createChart(...chart, timeWindow)));
  renderTable(status, matchingNodes, timeWindow, showsAllNodes);
}
