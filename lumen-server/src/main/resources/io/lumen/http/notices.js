// The notices: every node that needs attention, and the progress of ring changes, catch-ups and cut-offs.

import { createElement, formatBytes, formatCount, formatDuration, setContent } from './graphics.js';

const MAX_LISTED_NAMES = 4;
const MAX_TABLE_FRACTION = 0.99;

const createNotice = (subject, ...content) => createElement('p', {}, createElement('b', {}, `${subject}: `), ...content);
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

function formatNames(names) {
  const omittedCount = names.length - MAX_LISTED_NAMES;
  return names.slice(0, MAX_LISTED_NAMES).join(', ') + (omittedCount > 0 ? ` and ${omittedCount} more` : '');
}

/** Returns one notice for each distinct text in `entries` ({name, text}). */
function createGroupedNotices(entries) {
  return [...Map.groupBy(entries, (entry) => entry.text)]
    .map(([text, group]) => createNotice(formatNames(group.map((entry) => entry.name)), text));
}

/** Returns the texts about one node. The progress of a copy has its own notice. */
function listNodeTexts(node) {
  const texts = node.problems.map((problem) => `${problem.cause}. Remedy: ${problem.remedy}.`);
  const isExplained = (reason) => node.problems.some((problem) => problem.cause === reason);
  if (node.state !== 'ALIVE') {
    // Observers' verdicts differ only in their names, which would split one fault into many notices.
    const evidence = node.evidence.replace(/ \(verdict of .*/s, '');
    return isExplained(evidence) ? texts : [`${node.state}; ${evidence}.`, ...texts];
  }
  const reason = node.not_ready_reason;
  return reason && !node.pending_partitions && !isExplained(reason) ? [`not ready; ${reason}.`, ...texts] : texts;
}

function createProgress(doneCount, totalCount, remainingSeconds) {
  const estimate = remainingSeconds == null ? '' : `, about ${formatDuration(1000 * remainingSeconds)} left`;
  return [`${Math.floor(100 * doneCount / totalCount)}% done${estimate}.`,
    createElement('progress', { value: doneCount, max: totalCount })];
}

/** Returns the number of partitions that each new home of the ring change must copy, by disk ID. */
function countIncomingPartitions(ring) {
  const counts = new Map();
  for (const set of ring.replica_sets) {
    const setCount = sumValues(set.ranges.map(([first, last]) => last - first + 1));
    set.incoming_homes.forEach((diskId) => counts.set(diskId, (counts.get(diskId) ?? 0) + setCount));
  }
  return counts;
}

/** Returns the completed fraction of a new home's copy. Without its answer, that is 0. Cut-offs follow the table. */
function computeCopiedFraction(node, epoch) {
  if (node?.copied_epoch >= epoch) return 1;
  return node?.planned_partitions ? Math.min(MAX_TABLE_FRACTION, 1 - node.pending_partitions / node.planned_partitions) : 0;
}

function createRingChangeNotice(status, ring, nodesByDiskId) {
  const copies = [...countIncomingPartitions(ring)].map(([diskId, count]) => {
    const node = nodesByDiskId.get(diskId);
    return { count, fraction: computeCopiedFraction(node, status.epoch), seconds: node?.remaining_seconds, node };
  });
  const pendingCopies = copies.filter((copy) => copy.fraction < 1);
  const hasEstimate = pendingCopies.length > 0 && pendingCopies.every((copy) => copy.seconds != null);
  const changing = status.nodes.filter((node) => node.in_ring && node.transition !== 'NONE');
  const finishing = pendingCopies.filter((copy) => copy.node?.planned_partitions && copy.node.pending_partitions === 0);
  return createNotice('Ring change', formatNames(changing.map((node) => `${node.label} ${node.transition.toLowerCase()}`)),
    copies.length === 0 ? '.' : [
      `. ${formatCount(status.moving_partitions)} partitions move; `,
      `${copies.length - pendingCopies.length} of ${copies.length} new homes have their copy; `,
      ...createProgress(sumValues(copies.map((copy) => copy.count * copy.fraction)), sumValues(copies.map((copy) => copy.count)),
        hasEstimate ? Math.max(...pendingCopies.map((copy) => copy.seconds)) : null),
      ...finishing.slice(0, MAX_LISTED_NAMES).map(({ node }) => ` ${node.label} has the table, and is ${node.activity}.`)]);
}

/** Below feature level 4, a node reports only the partitions that remain. */
function createCopyNotice(node) {
  const { planned_partitions: plannedCount, pending_partitions: pendingCount } = node;
  return createNotice(node.label, `${node.activity}; `, plannedCount
    ? createProgress(plannedCount - pendingCount, plannedCount, node.remaining_seconds)
    : `${formatCount(pendingCount)} partitions remain.`);
}

/** A node knows the progress of only its own partitions. */
function describeClosing(cutoff, nodes) {
  const absentNames = nodes.filter((node) => node.in_ring && !node.voting).map((node) => node.label);
  return [
    ...cutoff.result_fraction < 1 ? ['. Its share is ', ...createProgress(cutoff.result_fraction, 1)] : ['. It has its share, and waits for the other nodes.'],
    ...absentNames.length > 0 ? [` Not voting: ${formatNames(absentNames)}.`] : []];
}

function createCutoffNotice(cutoff, nodes) {
  const formatSeconds = (seconds) => new Date(1000 * seconds).toISOString().replace('.000Z', 'Z');
  const size = `${formatBytes(cutoff.memory_bytes)} on this node`;
  const details = {
    scheduled: [`; it closes at ${formatSeconds(cutoff.close_time)}.`],
    open: [` until ${formatSeconds(cutoff.close_time)}; ${size}.`],
    closing: [`; ${size}`, ...describeClosing(cutoff, nodes)],
    closed: [`, with ${formatCount(cutoff.record_count)} readings; ${size}.`],
    failed: [`: ${cutoff.failure}. Remedy: remove that cause; a daily cut-off whose time is ahead is then tried again.`],
  };
  return createNotice(`Cut-off ${formatSeconds(cutoff.time)}`,
    cutoff.state === 'failed' ? createElement('span', { class: 'badge DOWN' }, 'failed') : cutoff.state, ...details[cutoff.state],
    ...cutoff.abstention ? [` This node abstains, because it ${cutoff.abstention}.`] : []);
}

export function renderNotices(status, ring, nodesByDiskId) {
  const notices = [
    ...createGroupedNotices(status.nodes.flatMap((node) => listNodeTexts(node).map((text) => ({ name: node.label, text })))),
    ...status.epoch > 0 && status.ring_kind !== 'STABLE' ? [createRingChangeNotice(status, ring, nodesByDiskId)] : [],
    ...status.nodes.filter((node) => node.pending_partitions > 0).map(createCopyNotice),
    ...(status.cutoffs ?? []).map((cutoff) => createCutoffNotice(cutoff, status.nodes))];
  setContent('notices', notices);
  document.getElementById('notices').hidden = notices.length === 0;
}
