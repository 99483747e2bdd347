// The lookup of one key: a quorum read, and the version at each of its homes.

import { ConnectionError, fetchJson } from './api.js';
import { createElement, formatTime, setContent } from './graphics.js';

const LOOKUP_TIMEOUT_MILLIS = 10000;

let lookupCount = 0;

/** The key of the latest lookup, if the serving node did not answer it. */
let unansweredKey;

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

const hasGeneration = ({ generation }) => (generation ?? '0') !== '0';

function describeHome(home) {
  if (!home.reachable) return 'is unreachable';
  const prefix = hasGeneration(home) ? `${home.generation}:` : '';
  if (home.sequence != null) return `has ${prefix}${home.sequence}`;
  if (home.deleted_sequence != null) return `has deleted up to ${prefix}${home.deleted_sequence}`;
  return hasGeneration(home) ? `has no reading in generation ${home.generation}` : 'has nothing';
}

function createRecordLines(key, record) {
  if (record === null) return [createKeyLine(key, 'key has no reading')];
  const generation = hasGeneration(record) ? `generation ${record.generation}, ` : '';
  const received = record.received_at ? `, received ${formatTime(1000 * record.received_at)}` : '';
  if (record.outcome) {
    return [createKeyLine(key, `${generation}sequence ${record.sequence}: ${record.outcome}, this version has two values`)];
  }
  const value = Uint8Array.from(atob(record.value_base64), (character) => character.charCodeAt(0));
  return [
    createKeyLine(key, `${generation}sequence ${record.sequence}${received}`),
    createElement('pre', {}, formatValue(value))];
}

/** Shows the settled promises of the quorum read and of the homes. A common cause is named once. */
function renderResults(key, read, homes) {
  const homesText = homes.value?.homes.map((home) => `${home.name} ${describeHome(home)}`).join(' · ')
    ?? (homes.reason.message === read.reason?.message ? '' : `Homes: ${homes.reason.message}`);
  setContent('reading',
    read.reason ? createKeyLine(key, read.reason.message) : createRecordLines(key, read.value.records[0]),
    homesText ? createElement('p', { class: 'muted' }, homesText) : [],
    createElement('p', { class: 'muted' }, `Looked up ${formatTime(Date.now())}`));
}

export async function lookUpKey(key) {
  const lookupNumber = ++lookupCount;
  unansweredKey = undefined;
  setContent('reading', createKeyLine(key, 'looking up…'));
  // The key is not in a path, from which a browser removes the segments "." and "..".
  const results = await Promise.allSettled([
    fetchJson('v1/meters:batchGet', LOOKUP_TIMEOUT_MILLIS, { keys: [{ key }] }),
    fetchJson(`v1/meters:locate?key=${encodeURIComponent(key)}`, LOOKUP_TIMEOUT_MILLIS)]);
  if (lookupNumber !== lookupCount) return;
  if (results.some((result) => result.reason instanceof ConnectionError)) unansweredKey = key;
  renderResults(key, ...results);
}

/** Call it when the serving node answers again. */
export function repeatUnansweredLookup() {
  if (unansweredKey !== undefined) lookUpKey(unansweredKey);
}
