// Requests to the serving node, with the token of this tab.

const REQUEST_TIMEOUT_MILLIS = 4000;
const MAX_HEADER_BYTES = 8192;
const MIN_TOKEN_LENGTH = 32;
const OVERSIZED_TOKEN_MESSAGE = `The token is too long: all headers must fit in ${MAX_HEADER_BYTES} bytes.`;

export class UnauthorizedError extends Error {}

/** The node sent no complete response. */
export class ConnectionError extends Error {}

/**
 * Stores the token in `text`, and returns whether there is one. No token has a space or a control
 * character, so these separate the lines of a token file, or the parts of a wrapped token.
 */
export function storeToken(text) {
  const words = text.split(/[ \p{Cc}]+/u).filter(Boolean);
  const completeTokens = words.filter((word) => word.length >= MIN_TOKEN_LENGTH && !word.startsWith('#'));
  const isFile = completeTokens.length > 1 || words.some((word) => word.startsWith('#'));
  const token = isFile ? completeTokens[0] ?? words.join('') : words.join('');
  if (token.trim() === '') return false;
  // A longer token is refused just the same, and could exceed the storage quota.
  sessionStorage.setItem('token', token.slice(0, MAX_HEADER_BYTES));
  return true;
}

/** Chat and word processors add quotes and invisible characters. Returns whether the token had any. */
export function stripStoredToken() {
  const token = sessionStorage.getItem('token') ?? '';
  const strippedToken = token.replace(/[^!-~]|["'`]/g, '');
  if (strippedToken === token || strippedToken === '') return false;
  sessionStorage.setItem('token', strippedToken);
  return true;
}

export function discardToken() {
  sessionStorage.removeItem('token');
}

/** Returns one character for each UTF-8 byte, because fetch sends a header as Latin-1. */
function encodeHeaderValue(text) {
  return String.fromCharCode(...new TextEncoder().encode(text));
}

/** Returns the response and its body, which is undefined unless it is JSON. */
async function sendRequest(path, options, timeoutMillis) {
  try {
    const response = await fetch(path, { ...options, signal: AbortSignal.timeout(timeoutMillis) });
    const isJson = response.headers.get('Content-Type')?.startsWith('application/json');
    return [response, isJson ? await response.json() : undefined];
  } catch (error) {
    throw new ConnectionError(['TimeoutError', 'AbortError'].includes(error.name)
      ? `${location.host} does not answer within ${timeoutMillis / 1000} s; it may be paused or cut off`
      : `${location.host} does not answer: the connection failed; it may be stopped`);
  }
}

/** Sends a GET, or a POST if there is a `body`. */
export async function fetchJson(path, timeoutMillis = REQUEST_TIMEOUT_MILLIS, body = undefined) {
  const token = sessionStorage.getItem('token');
  if (token?.length >= MAX_HEADER_BYTES) throw new UnauthorizedError(OVERSIZED_TOKEN_MESSAGE);
  const [response, json] = await sendRequest(path, {
    method: body ? 'POST' : 'GET',
    body: JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${encodeHeaderValue(token)}` } : {},
  }, timeoutMillis);
  if (response.ok && json) return json;
  if (response.status === 431 && token) throw new UnauthorizedError(OVERSIZED_TOKEN_MESSAGE);
  if (response.status === 401) throw new UnauthorizedError(token ? `Sign-in failed: ${json?.error ?? 'HTTP 401'}.` : '');
  if (json?.error) throw new Error(json.error);
  throw new ConnectionError(`${location.host} does not answer: a proxy responded with HTTP ${response.status}`);
}
