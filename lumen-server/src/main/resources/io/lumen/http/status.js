// Polls this node once a second, and asks for a token if the node requires one.

import { renderLookup, renderPage, renderPendingLookup, renderUnknownState } from './view.js';

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 4000;
const LOOKUP_TIMEOUT_MILLIS = 10000;
const HISTORY_MILLIS = 300000;
const MAX_HEADER_BYTES = 8192;
const OVERSIZED_TOKEN_MESSAGE = `The token is too long: all headers must fit in ${MAX_HEADER_BYTES} bytes.`;
const COUNTERS = ['writes', 'failed_writes', 'replica_writes', 'reads', 'failed_reads', 'repair_bytes', 'repair_records'];

const main = document.querySelector('main');
const errorBanner = document.getElementById('error');
const signInForm = document.getElementById('sign-in');
const filterInput = document.getElementById('filter');
let status;
let ring;
let ringClusterId;
let samples = [];
let lookupCount = 0;
let showsAllNodes = false;

class UnauthorizedError extends Error {}

/** Returns one character for each UTF-8 byte, because fetch sends a header as Latin-1. */
function encodeHeaderValue(text) {
  return String.fromCharCode(...new TextEncoder().encode(text));
}

/** Chat and word processors add quotes and invisible characters. Returns whether the token had any. */
function stripStoredToken() {
  const token = sessionStorage.getItem('token') ?? '';
  const strippedToken = token.replace(/[^!-~]|["'`]/g, '');
  if (strippedToken === token || strippedToken === '') return false;
  sessionStorage.setItem('token', strippedToken);
  return true;
}

/** Sends a GET, or a POST if there is a `body`. */
async function fetchJson(path, timeoutMillis = REQUEST_TIMEOUT_MILLIS, body = undefined) {
  const token = sessionStorage.getItem('token');
  if (token?.length >= MAX_HEADER_BYTES) throw new UnauthorizedError(OVERSIZED_TOKEN_MESSAGE);
  const response = await fetch(path, {
    method: body ? 'POST' : 'GET',
    body: JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${encodeHeaderValue(token)}` } : {},
    signal: AbortSignal.timeout(timeoutMillis),
  });
  if (response.ok) return response.json();
  if (response.status === 431 && token) throw new UnauthorizedError(OVERSIZED_TOKEN_MESSAGE);
  const { error } = await response.json();
  throw response.status === 401 ? new UnauthorizedError(token ? error : '') : new Error(error);
}

/** The key is not in the path, from which a browser removes the segments "." and "..". */
async function fetchReading(key) {
  const { records: [record] } = await fetchJson('v1/meters:batchGet', LOOKUP_TIMEOUT_MILLIS, { keys: [{ key }] });
  if (record === null) throw new Error('key has no reading');
  return {
    sequence: record.sequence,
    receivedAtMillis: 1000 * record.received_at,
    value: Uint8Array.from(atob(record.value_base64), (character) => character.charCodeAt(0)),
  };
}

/** Gives each sample a local time, and the rate of each counter since the previous sample. */
function appendSamples(newSamples) {
  const now = performance.now();
  // IDs that are not consecutive mean a restart or a long gap.
  if (newSamples.length > 0 && newSamples[0].id !== samples.at(-1)?.id + 1) samples = [];
  for (const sample of newSamples) {
    const previous = samples.at(-1);
    sample.time = now - sample.age_ms;
    for (const counter of previous ? COUNTERS : []) {
      const seconds = Math.max(1, (sample.time - previous.time) / 1000);
      sample[`${counter}_rate`] = Math.max(0, sample[counter] - previous[counter]) / seconds;
    }
    samples.push(sample);
  }
  samples = samples.filter((sample) => now - sample.time < HISTORY_MILLIS);
}

function render() {
  renderPage(status, ring, samples, filterInput.value.trim(), showsAllNodes);
}

function showError(message) {
  errorBanner.textContent = message;
  errorBanner.hidden = message === '';
  main.classList.toggle('stale', message !== '');
}

async function refresh() {
  try {
    status = await fetchJson('v1/status');
    if (ring?.epoch !== status.epoch || ringClusterId !== status.cluster_id) {
      ring = await fetchJson('v1/ring');
      ringClusterId = status.cluster_id;
    }
    appendSamples((await fetchJson(`v1/status/history?after=${samples.at(-1)?.id ?? 0}`)).samples);
    render();
    showError('');
    main.hidden = false;
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      if (stripStoredToken()) {
        refresh();
        return;
      }
      showError(error.message);
      renderUnknownState('Token required');
      main.hidden = true;
      signInForm.hidden = false;
      return;
    }
    renderUnknownState('No connection');
    showError(`This node does not answer (${error.message}). The view below is outdated; any other node serves this page too.`);
  }
  setTimeout(refresh, POLL_INTERVAL_MILLIS);
}

signInForm.addEventListener('submit', (event) => {
  event.preventDefault();
  // No token has a space or a control character.
  const token = document.getElementById('token').value.replace(/[ \p{Cc}]/gu, '');
  // A longer token is refused just the same, and could exceed the storage quota.
  sessionStorage.setItem('token', token.slice(0, MAX_HEADER_BYTES));
  signInForm.reset();
  signInForm.hidden = true;
  refresh();
});
filterInput.addEventListener('input', render);
document.getElementById('show-all').addEventListener('click', () => {
  showsAllNodes = true;
  render();
});
document.getElementById('lookup').addEventListener('submit', async (event) => {
  event.preventDefault();
  const key = document.getElementById('key').value;
  const lookupNumber = ++lookupCount;
  renderPendingLookup(key);
  const results = await Promise.allSettled(
    [fetchReading(key), fetchJson(`v1/meters:locate?key=${encodeURIComponent(key)}`, LOOKUP_TIMEOUT_MILLIS)]);
  if (lookupNumber === lookupCount) renderLookup(key, ...results);
});
document.getElementById('racks').addEventListener('click', (event) => {
  const name = event.target.closest('.tile')?.dataset.name;
  if (name === undefined) return;
  filterInput.value = filterInput.value === name ? '' : name;
  render();
});
refresh();
