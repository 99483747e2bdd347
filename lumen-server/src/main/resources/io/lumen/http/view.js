// Renders the status page from the responses of /v1/status, /v1/ring and /v1/status/history.

import { createChart, createElement, createRing, createTimeline, formatDuration, formatNumber } from './graphics.js';

const STATES = ['ALIVE', 'BUSY', 'SUSPECT', 'DOWN'];
const MAX_LABELED_TILES = 24;
const MAX_TABLE_ROWS = 30;
const MAX_CHANGE_ROWS = 5;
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

const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());
const createBadge = (state, text = state) => createElement('span', { class: `badge ${state}` }, text);
const countState = (nodes, state) => nodes.filter((node) => node.state === state).length;
const formatCount = (count) => count.toLocaleString('en');

function describeRole(node) {
  if (!node.in_ring) return 'not in the ring';
  if (node.transition !== 'NONE') return node.transition.toLowerCase();
  return node.voting || node.state === 'DOWN' ? '' : 'not voting';
}

function describeNode(node) {
  return [describeRole(node), node.evidence].filter(Boolean).join('; ');
}

function renderHeader(status) {
  const members = status.epoch === 0 ? status.nodes : status.nodes.filter((node) => node.in_ring);
  const abnormalStates = STATES.slice(1).filter((state) => countState(members, state) > 0);
  const votingCount = members.filter((node) => node.voting).length;
  const parts = [
    status.epoch === 0
      ? `No ring yet; nodes met: ${formatCount(members.length)}`
      : `${formatCount(votingCount)} of ${formatCount(members.length)} nodes voting`,
    ...abnormalStates.map((state) => `${formatCount(countState(members, state))} ${state.toLowerCase()}`),
  ];
  setContent('summary', parts.join(' · '));
  document.getElementById('summary').className =
    abnormalStates.at(-1) ?? (votingCount < members.length ? 'BUSY' : 'ALIVE');
  setContent('identity',
    `As seen by ${status.name} · ${formatNumber(status.record_count)} records here · cluster ${status.cluster_id ?? 'none'}`);
  document.title = `Lumen ${status.name}: ${parts.join(', ')}`;
}

function renderProgress(status, ring, nodesByDiskId) {
  const lines = [];
  if (status.epoch > 0 && status.ring_kind !== 'STABLE') {
    const incoming = [...new Set(ring.replica_sets.flatMap((set) => set.incoming_homes))];
    const copiedCount = incoming.filter((diskId) => nodesByDiskId.get(diskId)?.copied_epoch >= status.epoch).length;
    const changing = status.nodes.filter((node) => node.in_ring && node.transition !== 'NONE');
    const names = changing.slice(0, 4).map((node) => `${node.name} ${describeRole(node)}`);
    if (changing.length > names.length) names.push(`${changing.length - names.length} more`);
    lines.push(createElement('p', {}, createElement('b', {}, 'Ring change: '),
      `${names.join(', ')}. ${formatCount(status.moving_partitions)} partitions move; `,
      `${copiedCount} of ${incoming.length} new homes have their copy.`,
      createElement('progress', { value: copiedCount, max: Math.max(1, incoming.length) })));
  }
  if (!status.voting || status.pending_partitions > 0) {
    const pending = status.pending_partitions > 0 ? `; ${formatCount(status.pending_partitions)} partitions to go` : '';
    lines.push(createElement('p', {}, createElement('b', {}, 'This node: '), status.activity + pending));
  }
  setContent('progress', lines);
  document.getElementById('progress').hidden = lines.length === 0;
}

function createTile(node, isCompact) {
  const attributes = {
    class: `tile ${node.state}${node.voting ? '' : ' not-voting'}`,
    title: `${node.name}: ${node.state}; ${describeNode(node)}`,
    'data-name': node.name,
  };
  return isCompact
    ? createElement('div', attributes, node.state === 'ALIVE' ? '' : node.state[0])
    : createElement('div', attributes, createElement('span', {}, node.name),
      createElement('span', {}, [node.state, describeRole(node)].filter(Boolean).join(', ')));
}

function renderRacks(nodes) {
  const isCompact = nodes.length > MAX_LABELED_TILES;
  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([left], [right]) => left.localeCompare(right));
  setContent('legend', STATES.map((state) => createBadge(state, `${formatCount(countState(nodes, state))} ${state}`)));
  setContent('racks', racks.map(([rack, members]) => createElement('div', {},
    createElement('p', {}, rack,
      createElement('span', { class: 'muted' }, ` · ${countState(members, 'ALIVE')} of ${members.length} alive`)),
    createElement('div', { class: isCompact ? 'tiles compact' : 'tiles' },
      members.map((node) => createTile(node, isCompact))))));
}

/** Returns the state changes of the samples, newest first. */
function findChanges(samples) {
  return samples.slice(1).flatMap((sample, previousIndex) => Object.entries(sample.peers)
    .filter(([diskId, peer]) => peer.state !== (samples[previousIndex].peers[diskId]?.state ?? 'ALIVE'))
    .map(([diskId, peer]) => ({ diskId, time: sample.time, ...peer }))).reverse();
}

function renderChanges(changes, nodesByDiskId, timeWindow) {
  const rows = changes.slice(0, MAX_CHANGE_ROWS).map(({ diskId, time, state, evidence = '' }) =>
    createElement('li', {},
      createElement('span', { class: 'muted' }, `${formatDuration(timeWindow.endTime - time)} ago`),
      createElement('span', {}, nodesByDiskId.get(diskId)?.name ?? diskId),
      createBadge(state),
      createElement('span', { title: evidence }, evidence)));
  const emptyRow = createElement('li', { class: 'muted' }, `None in the last ${formatDuration(timeWindow.millis)}.`);
  setContent('changes', rows.length > 0 ? rows : emptyRow);
}

/** Lists the nodes that need attention first; a large cluster is truncated. */
function renderTable(status, matchingNodes, changes, timeWindow) {
  const changedDiskIds = new Set(changes.map((change) => change.diskId));
  const isTruncated = matchingNodes.length > MAX_TABLE_ROWS;
  const computePriority = (node) => 8 * STATES.indexOf(node.state) + 4 * (describeRole(node) !== '')
    + (isTruncated ? 2 * changedDiskIds.has(node.disk_id) + (node.phi != null) : 0);
  const nodes = matchingNodes.toSorted((left, right) => computePriority(right) - computePriority(left));
  setContent('nodes', nodes.slice(0, MAX_TABLE_ROWS).map((node) => createElement('tr', {},
    createElement('td', { title: `${node.name}, disk ${node.disk_id}` }, node.name),
    createElement('td', {}, node.rack),
    createElement('td', { class: 'muted' }, node.address ?? 'unknown'),
    createElement('td', {}, createBadge(node.state)),
    createElement('td', { class: 'number' }, `${(100 * node.share).toFixed(node.share < 0.1 ? 2 : 1)}%`),
    createElement('td', { class: 'number' }, node.phi?.toFixed(1) ?? '–'),
    createElement('td', { class: 'timeline' }, createTimeline(node.disk_id, timeWindow)),
    createElement('td', { class: 'evidence' }, describeNode(node)))));
  setContent('timeline-heading', `State and phi, last ${formatDuration(timeWindow.millis)}`);
  setContent('node-count',
    `Showing ${Math.min(nodes.length, MAX_TABLE_ROWS)} of ${formatCount(status.nodes.length)} nodes, problems first. `,
    `Phi is known for the peers that ${status.name} observes directly; other states come by gossip.`);
}

/** A filter that equals a name selects that node alone, so that node-1 does not match node-10. */
function filterNodes(nodes, filter) {
  const named = nodes.filter((node) => node.name === filter);
  return named.length > 0 ? named : nodes.filter((node) =>
    `${node.name} ${node.rack} ${node.state} ${node.address}`.toLowerCase().includes(filter.toLowerCase()));
}

export function renderPage(status, ring, samples, filter) {
  const nodesByDiskId = new Map(status.nodes.map((node) => [node.disk_id, node]));
  const matchingNodes = filterNodes(status.nodes, filter);
  const endTime = samples.at(-1)?.time ?? 0;
  const timeWindow = { samples, endTime, millis: Math.max(30000, endTime - (samples[0]?.time ?? 0)) };
  const changes = findChanges(samples);
  const rackNames = ring.replica_sets[0]?.homes.map((diskId) => nodesByDiskId.get(diskId)?.rack);
  renderHeader(status);
  renderProgress(status, ring, nodesByDiskId);
  setContent('ring', createRing(ring, nodesByDiskId, new Set(matchingNodes)));
  setContent('ring-caption', rackNames ? `Homes from outside to inside: ${rackNames.join(', ')}.` : '',
    status.moving_partitions > 0 ? ' Blue marks the partitions that move.' : '');
  renderRacks(status.nodes);
  renderChanges(changes, nodesByDiskId, timeWindow);
  setContent('charts', CHARTS.map((chart) => createChart(...chart, timeWindow)));
  renderTable(status, matchingNodes, changes, timeWindow);
}
