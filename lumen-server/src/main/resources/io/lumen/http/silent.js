// The count of silent meters. It reads every record, so only a visible page asks for it, and all
// pages with the same duration share one count in MAX_AGE_SECONDS.

import { fetchJson } from './api.js';
import { createElement, formatCount, formatTime, setContent } from './graphics.js';

const COUNT_TIMEOUT_MILLIS = 60000;
const REFRESH_INTERVAL_MILLIS = 10000;
const MAX_AGE_SECONDS = 30;

const durationSelect = document.getElementById('silence');
let requestCount = 0;
let nextRequestTime = 0;
let unavailableCount = 0;

function renderCount(text, detail, className = '') {
  setContent('silent-count', createElement('span', { class: className }, createElement('b', {}, text), detail));
}

async function countSilentMeters() {
  const requestNumber = ++requestCount;
  if (unavailableCount > 0) {
    // A shared count from before the outage would hide it.
    nextRequestTime = 0;
    renderCount('unknown', `The count failed: ${formatCount(unavailableCount)} partitions are unavailable`, 'DOWN');
    return;
  }
  nextRequestTime = Infinity;
  const path = `v1/meters:silentCount?seconds=${durationSelect.value}&max_age=${MAX_AGE_SECONDS}`;
  const [{ value, reason }] = await Promise.allSettled([fetchJson(path, COUNT_TIMEOUT_MILLIS)]);
  if (requestNumber !== requestCount) return;
  nextRequestTime = performance.now() + REFRESH_INTERVAL_MILLIS;
  if (reason) {
    renderCount('unknown', `The count failed: ${reason.message}`, 'DOWN');
  } else {
    renderCount(formatCount(value.count), `counted within ${MAX_AGE_SECONDS} s before ${formatTime(Date.now())}`);
  }
}

/** Call it after each status that the node has served. */
export function refreshSilentCount(status) {
  unavailableCount = status.partitions.unavailable;
  if (unavailableCount > 0 || (!document.hidden && performance.now() >= nextRequestTime)) countSilentMeters();
}

durationSelect.addEventListener('change', () => {
  renderCount('…', 'counting');
  countSilentMeters();
});
renderCount('…', 'counting');
