// Elements and SVG graphics of the status page. Text is only ever added as text nodes.

export const PARTITION_COUNT = 16384;
const MAX_SEPARATED_SETS = 64;
const MIN_ARC_PARTITIONS = 40;
const MAX_PLOTTED_PHI = 12;

/** A sample is due every second. One that is later follows a pause of the serving node. */
const MAX_SAMPLE_INTERVAL_MILLIS = 2000;
const compactNumber = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const TIME_FIELDS =
  { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23', timeZoneName: 'short' };
const timeFormat = new Intl.DateTimeFormat('en', TIME_FIELDS);
const timeWithYearFormat = new Intl.DateTimeFormat('en', { ...TIME_FIELDS, year: 'numeric' });

export function formatNumber(value) {
  return value == null ? '–' : compactNumber.format(value);
}

export const formatCount = (count) => count.toLocaleString('en');

export function formatDuration(millis) {
  return millis < 119500 ? `${Math.round(millis / 1000)} s` : `${Math.round(millis / 60000)} min`;
}

export function formatBytes(byteCount) {
  return byteCount < 2 ** 30 ? `${Math.round(byteCount / 2 ** 20)} MiB` : `${(byteCount / 2 ** 30).toFixed(1)} GiB`;
}

/** Returns the time in the browser's zone, with the year unless that is the current one. */
export function formatTime(unixMillis) {
  const isCurrentYear = new Date(unixMillis).getFullYear() === new Date().getFullYear();
  return (isCurrentYear ? timeFormat : timeWithYearFormat).format(unixMillis);
}

/** Makes the parent's children equal to new ones. Unchanged nodes stay, and keep focus and selection. */
function patchChildren(parent, newChildren) {
  newChildren.forEach((next, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(next);
    } else if (current.cloneNode().isEqualNode(next.cloneNode())) {
      patchChildren(current, [...next.childNodes]);
    } else if (current.nodeName === 'BUTTON' && next.nodeName === 'BUTTON') {
      [...next.attributes].forEach(({ name, value }) => current.setAttribute(name, value));
      current.replaceChildren(...next.childNodes);
    } else {
      current.replaceWith(next);
    }
  });
  while (parent.childNodes.length > newChildren.length) parent.lastChild.remove();
}

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function setContent(id, ...children) {
  patchChildren(document.getElementById(id), [...createElement('div', {}, ...children).childNodes]);
}

function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/** Returns a line through [x, y] points; a null y interrupts it. */
function createLine(points, className) {
  const commands = points.map(([x, y], index) => {
    if (y == null) return '';
    const position = `${x.toFixed(1)} ${y.toFixed(1)}`;
    return points[index - 1]?.[1] == null ? `M${position}h0` : `L${position}`;
  });
  return createShape('path', { class: `line ${className}`, d: commands.join('') });
}

const isLate = (samples, index) => samples[index].time - samples[index - 1]?.time > MAX_SAMPLE_INTERVAL_MILLIS;

/** Returns the smallest of 1, 2, 4, 10, 20, ... that is at least value. */
function roundUpAxis(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 10].find((factor) => factor * power >= value) * power;
}

/** Returns a chart of series ({label, field, className}) over timeWindow ({samples, endTime, millis}). */
export function createChart(title, unit, series, timeWindow) {
  const [left, right, top, bottom] = [36, 298, 8, 84];
  const { samples, endTime, millis } = timeWindow;
  const values = series.flatMap(({ field }) => samples.map((sample) => sample[field] ?? 0));
  const maximum = roundUpAxis(Math.max(1, ...values));
  const toX = (time) => right - ((endTime - time) / millis) * (right - left);
  const toY = (value) => (value == null ? null : bottom - (value / maximum) * (bottom - top));
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createShape('line', { x1: left, x2: right, y1: toY(value), y2: toY(value) }),
    createShape('text', { x: left - 5, y: toY(value) + 4, 'text-anchor': 'end' }, formatNumber(value)),
  ]);
  const lines = series.map(({ field, className }) =>
    createLine(samples.map((sample, index) => [toX(sample.time), isLate(samples, index) ? null : toY(sample[field])]), className));
  const latestValues = series.map(({ label, field, className }) =>
    createElement('span', { class: className },
      createElement('b', {}, formatNumber(samples.at(-1)?.[field])), label));
  return createElement('div', { class: 'panel' },
    createElement('h2', {}, title, createElement('span', { class: 'muted' }, unit)),
    createElement('p', { class: 'values' }, latestValues),
    createShape('svg', { viewBox: '0 0 300 100', role: 'img', 'aria-label': title }, grid, lines.reverse(),
      createShape('text', { x: left, y: 98 }, `${formatDuration(millis)} ago`),
      createShape('text', { x: right, y: 98, 'text-anchor': 'end' }, 'now')));
}

/** A node is ALIVE in a sample only with evidence: it serves the page, was heard, or answered a survey. */
function findSampledState(node, sample) {
  const peer = sample.peers[node.disk_id];
  if (peer && peer.state !== 'ALIVE') return peer.state;
  return node.serving || peer?.phi != null || sample.answeredDiskIds?.has(node.disk_id) ? 'ALIVE' : 'UNKNOWN';
}

/** Returns adjacent {state, start, end} for the whole window. An event of a fault overrides the samples. */
function computeStateSpans(node, stateEvents, { samples, endTime, endUnixMillis, millis }) {
  const changes = [
    ...samples.map((sample, index) => ({
      time: samples[index - 1]?.time ?? sample.time,
      sampled: isLate(samples, index) ? 'UNKNOWN' : findSampledState(node, sample),
    })),
    ...stateEvents.map((event) => ({ time: endTime - (endUnixMillis - event.time_ms), reported: event.new_state })),
  ].sort((left, right) => left.time - right.time);
  const spans = [];
  let current = { time: -Infinity, sampled: 'UNKNOWN', reported: 'ALIVE' };
  for (const change of [...changes, { time: endTime }]) {
    const state = current.reported === 'ALIVE' ? current.sampled : current.reported;
    const [start, end] = [Math.max(current.time, endTime - millis), Math.min(change.time, endTime)];
    if (start < end) {
      if (spans.at(-1)?.state !== state) spans.push({ state, start });
      spans.at(-1).end = end;
    }
    current = { ...current, ...change };
  }
  return spans;
}

/** Returns one node's state as a background and its phi as a line. */
export function createTimeline(node, stateEvents, timeWindow) {
  const [width, height] = [300, 26];
  const { samples, endTime, millis } = timeWindow;
  const toX = (time) => width - ((endTime - time) / millis) * width;
  const points = samples.map((sample, index) => {
    const phi = isLate(samples, index) ? null : sample.peers[node.disk_id]?.phi;
    return [toX(sample.time), phi == null ? null : height - 2 - Math.min(1, phi / MAX_PLOTTED_PHI) * (height - 4)];
  });
  return createShape('svg', { viewBox: `0 0 ${width} ${height}`, preserveAspectRatio: 'none' },
    computeStateSpans(node, stateEvents, timeWindow).map(({ state, start, end }) =>
      createShape('rect', { class: state, x: toX(start), width: Math.max(2, toX(end) - toX(start)), height })),
    createLine(points, ''));
}

function describeArc(radius, start, end) {
  const toPoint = (partition) => {
    const angle = (2 * Math.PI * partition) / PARTITION_COUNT;
    return `${(radius * Math.sin(angle)).toFixed(2)} ${(-radius * Math.cos(angle)).toFixed(2)}`;
  };
  // Two halves, because one SVG arc cannot be a full circle.
  const arc = `A${radius} ${radius} 0 0 1 `;
  return `M${toPoint(start)}${arc}${toPoint((start + end) / 2)}${arc}${toPoint(end)}`;
}

/**
 * Returns one circle per rack, in which each arc has the color of its home, or of its keys if those
 * are unavailable or full and the home is ALIVE. In a large ring an arc is narrower than a pixel, so
 * normal arcs merge into a background and the others are widened.
 */
export function createRing(ring, nodesByDiskId, highlightedNodes, impairedSets) {
  const isLarge = ring.replica_sets.length > MAX_SEPARATED_SETS;
  const isFiltered = highlightedNodes.size < nodesByDiskId.size;
  const backgroundClass = isFiltered ? 'ALIVE dimmed' : 'ALIVE';
  const toRadius = (rackIndex) => 128 - 24 * rackIndex;
  const commandsByClass = new Map();
  const addArcs = (className, radius, ranges) => {
    if (!commandsByClass.has(className)) commandsByClass.set(className, []);
    for (const [first, last] of ranges) {
      const end = Math.max(first + MIN_ARC_PARTITIONS, last + 1 - (isLarge ? 0 : MIN_ARC_PARTITIONS));
      commandsByClass.get(className).push(describeArc(radius, first, end));
    }
  };
  if (isLarge) [0, 1, 2].forEach((rackIndex) => addArcs(backgroundClass, toRadius(rackIndex), [[0, PARTITION_COUNT]]));
  for (const set of ring.replica_sets) {
    set.homes.forEach((diskId, rackIndex) => {
      const node = nodesByDiskId.get(diskId);
      const color = node?.state === 'ALIVE' && impairedSets.has(set) ? 'IMPAIRED' : node?.color ?? 'SUSPECT';
      const className = color + (highlightedNodes.has(node) ? '' : ' dimmed');
      if (!isLarge || className !== backgroundClass) addArcs(className, toRadius(rackIndex), set.ranges);
    });
    if (set.incoming_homes.length > 0) addArcs('moving', 145, set.ranges);
  }
  return createShape('svg', { viewBox: '-150 -150 300 300', role: 'img', 'aria-label': 'Ring' },
    [...commandsByClass].map(([className, commands]) => createShape('path', { class: className, d: commands.join('') })),
    createShape('text', { class: 'large', y: 0 }, ring.epoch === 0 ? 'no ring' : `epoch ${ring.epoch}`),
    createShape('text', { y: 20 }, ring.epoch === 0 ? 'run lumen init' : '16,384 partitions'));
}
