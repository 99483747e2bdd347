// Renders the status page from the responses of /v1/status, /v1/ring and /v1/status/history.

import {
  PARTITION_COUNT, createChart, createElement, createRing, createTimeline, formatBytes, formatDuration, formatNumber,
  formatTime, patchChildren,
} from './graphics.js';

// By rising urgency. EVICTED and REMOVED are the states of former members.
const STATES = ['REMOVED', 'ALIVE', 'BUSY', 'SUSPECT', 'SLOW', 'EVICTED', 'DOWN'];
const MAX_LABELED_TILES = 24;
const MAX_TABLE_ROWS = 30;
const MAX_LISTED_NAMES = 4;
const CHARTS = [
  ['Writes', 'per second, this node', [
    { label: 'coordinated', field: 'writes_rate', className: 'series-0' },
    { label: 'as replica', field: 'replica_writes_rate', className: 'series-1' },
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

const setContent = (id, ...children) =>
  patchChildren(document.getElementById(id), [...createElement('div', {}, ...children).childNodes]);
const createBadge = (state, text = state) => createElement('span', { class: `badge ${state}` }, text);
const countState = (nodes, state) => nodes.filter((node) => node.state === state).length;
const formatCount = (count) => count.toLocaleString('en');

function formatNames(names) {
  const omittedCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(', ') + (omittedCount > 0 ? ` and ${omittedCount} more` : '');
}

function describeRole(node) {
  if (node.maintenance_until) return 'in maintenance';
  if (!node.in_ring) return node.reason ? '' : 'not in the ring';
  if (node.transition !== 'NONE') return node.transition.toLowerCase();
  return node.voting || node.state === 'DOWN' ? '' : 'not voting';
}

function describeNode(node) {
  if (node.reason) return node.reason === 'EVICTED' ? 'its keys moved to other nodes; restart or remove it' : 'an operator removed it';
  const since = node.state === 'ALIVE' ? '' : ` (since ${formatTime(node.state_since_ms)})`;
  const causes = node.problems.map((problem) => problem.cause).filter((cause) => cause !== node.evidence);
  return [describeRole(node), ...causes, node.evidence + since].filter(Boolean).join('; ');
}

/** Returns the worst state of any key, as a text and the class of its color. */
function describeKeys({ epoch, partitions, full_partitions: fullCount, cluster }) {
  const formatShare = (count) => `${Number((100 * count / PARTITION_COUNT).toPrecision(3))}% of the keys`;
  if (epoch === 0) return ['No ring yet', 'BUSY'];
  if (partitions.unavailable > 0) return [`${formatShare(partitions.unavailable)} are unavailable`, 'DOWN'];
  if (fullCount > 0) return [`${formatShare(fullCount)} are on full nodes, which refuse new keys`, 'DOWN'];
  if (cluster.failed_writes_per_second + cluster.failed_reads_per_second > 0) return ['Requests are failing', 'DOWN'];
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
  const abnormalStates = STATES.filter((state) => state !== 'ALIVE' && countState(members, state) > 0);
  const createValue = (text, label, className = '') =>
    createElement('span', { class: className }, createElement('b', {}, text), label);
  const failedCount = cluster.failed_writes_per_second + cluster.failed_reads_per_second;
  renderHeadline(...describeKeys(status));
  setContent('summary', [
    `${formatCount(members.filter((node) => node.voting).length)} of ${formatCount(members.length)} nodes voting`,
    ...abnormalStates.map((state) => `${formatCount(countState(members, state))} ${state.toLowerCase()}`),
  ].join(' · '));
  document.getElementById('summary').className = abnormalStates.at(-1) ?? '';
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

function countIncomingPartitions(ring, node) {
  return ring.replica_sets.filter((set) => set.incoming_homes.includes(node.disk_id))
    .flatMap((set) => set.ranges).reduce((sum, [first, last]) => sum + last - first + 1, 0);
}

/** Shows each problem with its remedy, and the progress of a ring change and of catch-ups. */
function renderNotices(status, ring, nodesByDiskId) {
  const createNotice = (subject, ...content) => createElement('p', {}, createElement('b', {}, `${subject}: `), ...content);
  const problems = status.nodes.flatMap((node) => node.problems.map((problem) => ({ ...problem, name: node.name })));
  const notices = [...Map.groupBy(problems, (problem) => problem.code).values()].map((group) =>
    createNotice(formatNames(group.map((problem) => problem.name)), `${group[0].cause}. Remedy: ${group[0].remedy}.`));
  if (status.epoch > 0 && status.ring_kind !== 'STABLE') {
    const incoming = [...new Set(ring.replica_sets.flatMap((set) => set.incoming_homes))];
    const copiedCount = incoming.filter((diskId) => nodesByDiskId.get(diskId)?.copied_epoch >= status.epoch).length;
    const changing = status.nodes.filter((node) => node.in_ring && node.transition !== 'NONE');
    notices.push(createNotice('Ring change', formatNames(changing.map((node) => `${node.name} ${describeRole(node)}`)),
      `. ${formatCount(status.moving_partitions)} partitions move; `,
      `${copiedCount} of ${incoming.length} new homes have their copy.`,
      createElement('progress', { value: copiedCount, max: Math.max(1, incoming.length) })));
  }
  for (const node of status.nodes.filter((each) => each.activity && (each.pending_partitions > 0 || !each.voting))) {
    // A voting node is caught up on its old partitions, so it copies only the incoming ones.
    const totalCount = Math.max(node.pending_partitions,
      (node.voting && countIncomingPartitions(ring, node)) || node.partition_count);
    const doneCount = totalCount - node.pending_partitions;
    notices.push(createNotice(node.name, node.activity, node.pending_partitions > 0 ? [
      `; ${formatCount(doneCount)} of ${formatCount(totalCount)} partitions done.`,
      createElement('progress', { value: doneCount, max: totalCount })] : []));
  }
  setContent('notices', notices);
  document.getElementById('notices').hidden = notices.length === 0;
}

function createTile(node, isCompact, filter) {
  const attributes = {
    class: `tile ${node.state}${node.ready ? '' : ' not-ready'}`,
    title: `${node.name}: ${node.state}; ${describeNode(node)}`,
    'aria-label': `${node.name}: ${node.state}`,
    'aria-pressed': node.name === filter,
    'data-name': node.name,
  };
  const remark = describeRole(node) || (node.state === 'ALIVE' && !node.ready ? 'not ready' : '');
  return isCompact
    ? createElement('button', attributes, node.state === 'ALIVE' ? '' : node.state[0])
    : createElement('button', attributes, createElement('span', {}, node.name),
      createElement('span', {}, [node.state, remark].filter(Boolean).join(', ')));
}

function renderRacks(nodes, filter) {
  const isCompact = nodes.length > MAX_LABELED_TILES;
  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([left], [right]) => left.localeCompare(right));
  setContent('legend', STATES.filter((state) => countState(nodes, state) > 0)
    .map((state) => createBadge(state, `${formatCount(countState(nodes, state))} ${state}`)));
  setContent('racks', racks.map(([rack, members]) => createElement('div', {},
    createElement('p', {}, rack,
      createElement('span', { class: 'muted' }, ` · ${countState(members, 'ALIVE')} of ${members.length - countState(members, 'REMOVED')} alive`)),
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
    createElement('td', { title: `${node.name}, disk ${node.disk_id}` }, node.name),
    createElement('td', {}, createBadge(node.state)),
    createElement('td', {}, node.rack),
    createElement('td', { class: 'muted' }, node.address ?? ''),
    createCell('share', node.share ? `${(100 * node.share).toFixed(node.share < 0.1 ? 2 : 1)}%` : null),
    createCell('memory', hasUsage ? `${formatBytes(node.memory_bytes)} of ${formatBytes(node.memory_limit_bytes)}` : null),
    createCell('disk', hasUsage ? `${formatBytes(node.disk_bytes)}, ${formatBytes(node.disk_free_bytes)} free` : null),
    createCell('phi', node.phi?.toFixed(1)),
    createElement('td', { class: 'timeline' }, node.reason ? '' : createTimeline(node.disk_id, stateEvents, timeWindow)),
    createElement('td', { class: 'evidence' }, describeNode(node)));
}

/** Lists the nodes that need attention first. */
function renderTable(status, matchingNodes, timeWindow, showsAllNodes) {
  const eventsByName = Map.groupBy(status.events.filter((event) => event.new_state), (event) => event.node);
  const isLong = matchingNodes.length > MAX_TABLE_ROWS;
  const computePriority = (node) => 8 * STATES.indexOf(node.state)
    + 4 * (describeRole(node) !== '' || node.problems?.length > 0)
    + (isLong ? 2 * eventsByName.has(node.name) + (node.phi != null) : 0);
  const nodes = matchingNodes.toSorted((left, right) => computePriority(right) - computePriority(left))
    .slice(0, showsAllNodes ? undefined : MAX_TABLE_ROWS);
  const eventsByDiskId = Map.groupBy([...eventsByName.values()].flat(), (event) => event.disk_id);
  setContent('nodes', nodes.map((node) => createRow(node, eventsByDiskId.get(node.disk_id) ?? [], timeWindow)));
  setContent('timeline-heading', `State and phi, last ${formatDuration(timeWindow.millis)}`);
  setContent('node-count',
    `Showing ${formatCount(nodes.length)} of ${formatCount(matchingNodes.length)} nodes, problems first. `,
    `Phi is known for the peers that ${status.name} observes directly.`);
  document.getElementById('show-all').hidden = nodes.length === matchingNodes.length;
}

const escapeNonAscii = (bytes) => Array.from(bytes, (byte) => (byte >= 0x20 && byte <= 0x7e && byte !== 0x5c
  ? String.fromCharCode(byte) : `\\x${byte.toString(16).padStart(2, '0')}`)).join('');
const escapeText = (text) => text.replace(/[\p{Cc}\p{Cf}\\]/gu, (match) => escapeNonAscii(new TextEncoder().encode(match)));

/** Returns the value as `lumen get` prints it, with unprintable bytes and backslashes as \xNN. */
function formatValue(bytes) {
  try {
    return escapeText(new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes));
  } catch {
    return escapeNonAscii(bytes);
  }
}

const createKeyLine = (key, text) => createElement('p', {}, createElement('b', {}, `${escapeText(key)}: `), text);

function describeHome(home) {
  if (!home.reachable) return 'is unreachable';
  return `has ${home.sequence ?? (home.deleted_sequence == null ? 'nothing' : `deleted up to ${home.deleted_sequence}`)}`;
}

export function renderPendingLookup(key) {
  setContent('reading', createKeyLine(key, 'looking up…'));
}

/** Shows the settled promises of a key's quorum read and of its homes. */
export function renderLookup(key, read, location) {
  const { sequence, receivedAtMillis, value } = read.value ?? {};
  const received = receivedAtMillis ? `, received ${formatTime(receivedAtMillis)}` : '';
  const homes = location.value?.homes.map((home) => `${home.name} ${describeHome(home)}`);
  setContent('reading',
    createKeyLine(key, read.reason?.message ?? `sequence ${sequence}${received}`),
    value ? createElement('pre', {}, formatValue(value)) : [],
    createElement('p', { class: 'muted' }, homes?.join(' · ') ?? location.reason.message));
}

/** A filter that equals a name selects that node alone, so that node-1 does not match node-10. */
function filterNodes(nodes, filter) {
  const named = nodes.filter((node) => node.name === filter);
  return named.length > 0 ? named : nodes.filter((node) =>
    `${node.name} ${node.rack} ${node.state} ${node.address}`.toLowerCase().includes(filter.toLowerCase()));
}

export function renderPage(status, ring, samples, filter, showsAllNodes) {
  const names = new Set(status.nodes.map((node) => node.name));
  const formerNodes = status.former_nodes.filter((node) => !names.has(node.name));
  const nodes = [...status.nodes, ...formerNodes.map((node) => ({ ...node, state: node.reason }))];
  const nodesByDiskId = new Map(nodes.map((node) => [node.disk_id, node]));
  const matchingNodes = filterNodes(nodes, filter);
  const endTime = samples.at(-1)?.time ?? 0;
  const millis = Math.max(30000, endTime - (samples[0]?.time ?? 0));
  const timeWindow = { samples, endTime, endUnixMillis: status.time_ms, millis };
  const rackNames = ring.replica_sets[0]?.homes.map((diskId) => nodesByDiskId.get(diskId)?.rack);
  renderOverview(status, nodes);
  renderNotices(status, ring, nodesByDiskId);
  setContent('ring', createRing(ring, nodesByDiskId, new Set(matchingNodes)));
  setContent('ring-caption', rackNames ? `Homes from outside to inside: ${rackNames.join(', ')}.` : '',
    status.moving_partitions > 0 ? ' Blue marks the partitions that move.' : '');
  renderRacks(nodes, filter);
  renderHistory(status.events);
  setContent('charts', CHARTS.map((chart) => createChart(...chart, timeWindow)));
  renderTable(status, matchingNodes, timeWindow, showsAllNodes);
}
