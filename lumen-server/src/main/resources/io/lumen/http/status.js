// Polls this node once a second, and asks for a token if the node requires one.

import { ConnectionError, UnauthorizedError, discardToken, fetchJson, storeToken, stripStoredToken } from './api.js';
import { lookUpKey, repeatUnansweredLookup } from './lookup.js';
import { refreshSilentCount } from './silent.js';
import { renderPage, renderUnknownState } from './view.js';

const POLL_INTERVAL_MILLIS = 1000;
const HISTORY_MILLIS = 300000;

/** A status is evidence for the samples since the previous poll, and for no older ones. */
const MAX_SURVEYED_AGE_MILLIS = 2 * POLL_INTERVAL_MILLIS;
const COUNTERS = [
  'writes', 'failed_writes', 'stale_writes', 'replica_writes', 'reads', 'failed_reads', 'repair_bytes', 'repair_records'];

const main = document.querySelector('main');
const errorBanner = document.getElementById('error');
const signInForm = document.getElementById('sign-in');
const tokenInput = document.getElementById('token');
const filterInput = document.getElementById('filter');
let status;
let ring;
let ringClusterId;
let samples = [];
let showsAllNodes = false;

/** Gives each sample a local time, the nodes that answered then, and its counters' rates. */
function appendSamples(newSamples) {
  const now = performance.now();
  const answeredDiskIds = new Set(status.nodes.filter((node) => node.responsive).map((node) => node.disk_id));
  // IDs that are not consecutive mean a restart or a long gap.
  if (newSamples.length > 0 && newSamples[0].id !== samples.at(-1)?.id + 1) samples = [];
  for (const sample of newSamples) {
    const previous = samples.at(-1);
    sample.time = now - sample.age_ms;
    if (sample.age_ms < MAX_SURVEYED_AGE_MILLIS) sample.answeredDiskIds = answeredDiskIds;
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

function askForToken(message) {
  showError(message);
  renderUnknownState('Token required');
  main.hidden = true;
  signInForm.hidden = false;
  tokenInput.value = '';
  tokenInput.focus();
}

async function refresh() {
  try {
    status = { ...await fetchJson('v1/status'), receiveTime: performance.now() };
    if (ring?.epoch !== status.epoch || ringClusterId !== status.cluster_id) {
      ring = await fetchJson('v1/ring');
      ringClusterId = status.cluster_id;
    }
    appendSamples((await fetchJson(`v1/status/history?after=${samples.at(-1)?.id ?? 0}`)).samples);
    render();
    showError('');
    main.hidden = false;
    repeatUnansweredLookup();
    refreshSilentCount(status);
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      if (stripStoredToken()) {
        refresh();
      } else {
        discardToken();
        askForToken(error.message);
      }
      return;
    }
    const isDisconnected = error instanceof ConnectionError;
    renderUnknownState(isDisconnected ? 'No connection' : 'No status');
    showError(`${isDisconnected ? '' : 'The status request failed: '}${error.message}. `
      + 'The view below is outdated; any other node serves this page too.');
  }
  setTimeout(refresh, POLL_INTERVAL_MILLIS);
}

signInForm.addEventListener('submit', (event) => {
  event.preventDefault();
  if (!storeToken(tokenInput.value)) {
    askForToken('The token is empty. Paste the contents of read.token.');
    return;
  }
  tokenInput.value = '';
  signInForm.hidden = true;
  refresh();
});
filterInput.addEventListener('input', render);
document.getElementById('show-all').addEventListener('click', () => {
  showsAllNodes = true;
  render();
});
document.getElementById('lookup').addEventListener('submit', (event) => {
  event.preventDefault();
  lookUpKey(document.getElementById('key').value);
});
document.getElementById('racks').addEventListener('click', (event) => {
  const name = event.target.closest('.tile')?.dataset.name;
  if (name === undefined) return;
  filterInput.value = filterInput.value === name ? '' : name;
  render();
  if (filterInput.value === name) document.getElementById('nodes').scrollIntoView({ block: 'nearest' });
});
refresh();
