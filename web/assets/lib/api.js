// Calls the gateway that served the page.

import { currentToken } from './session.js';
import { noteGatewayClock, parseDuration } from './time.js';

/** @import {Checkpoint, Line, Summary, Trailer} from './types.js' */
/** @typedef {Record<string, string | string[] | number | boolean | undefined>} Params */

const graceMS = 10_000;

/** A gateway's refusal. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {{error?: string, position?: number}} body
   */
  constructor(status, body) {
    super(body.error ?? `The gateway replied with HTTP ${status}.`);
    this.status = status;
    /** The offset, in UTF-8 bytes, of a mistake in the query. */
    this.position = body.position;
  }
}

/** What the view has chosen. A read has these parameters, unless it gives its own. */
export const chosen = { dataset: '', cluster: '', subquery_range: '' };

/**
 * Those of the chosen parameters that an endpoint takes. A gateway refuses any other.
 * @param {string} endpoint
 */
function chosenFor(endpoint) {
  if (['search', 'overview', 'count', 'stats', 'patterns', 'fields'].includes(endpoint)) return chosen;
  return endpoint === 'tail' ? { dataset: chosen.dataset, cluster: chosen.cluster } : {};
}

/** Fires "unauthorized" when the gateway wants a token, or a better one. */
export const session = new EventTarget();

/**
 * @param {string} endpoint
 * @param {Params | null} params null makes a GET
 * @param {AbortSignal} [signal]
 * @param {object} [json] is sent in place of the parameters
 */
async function send(endpoint, params, signal, json) {
  const given = Object.entries({ ...chosenFor(endpoint), ...params }).filter(([, value]) => value !== undefined && value !== '');
  // A gateway answers by the deadline. One that does not is frozen or cut off.
  const patience = AbortSignal.timeout(Math.ceil(parseDuration(String(params?.timeout ?? '2s'))) + graceMS);
  const token = currentToken();
  const response = await fetch(`api/v1/${endpoint}`, {
    method: params ? 'POST' : 'GET',
    body: json ? new Blob([JSON.stringify(json)], { type: 'application/json' })
      : params && new URLSearchParams(given.flatMap(([name, values]) => [values].flat().map((value) => [name, String(value)]))),
    // Only the gateway's own page can send the first header, which shows it behind a proxy too.
    // The page has no other gateway to go to, so a slow answer is better than none.
    headers: { 'X-Requested-With': 'shardlight', 'Shardlight-Last-Resort': 'true', ...(token && { Authorization: `Bearer ${token}` }) },
    signal: signal ? AbortSignal.any([signal, patience]) : patience,
  }).catch((error) => {
    throw signal?.aborted ? error : new Error('The gateway cannot be reached.');
  });
  noteGatewayClock(Date.parse(response.headers.get('Date') ?? ''));
  if (response.ok) return response;
  const body = await response.clone().json().catch(() => ({}));
  if (body.summary?.status === 'busy') return response;
  if (response.status === 401 && token === currentToken()) session.dispatchEvent(new Event('unauthorized'));
  throw new Refusal(response.status, body);
}

/** @type {WeakMap<Summary, number>} */
const clockDifferences = new WeakMap();

/**
 * How far the cluster's time was ahead of this browser's, at the least, when it fixed the relative end of a summary's range. It is 0 for any other range.
 * @param {Summary} summary
 */
export const clockDifference = (summary) => clockDifferences.get(summary) ?? 0;

/**
 * @param {Summary | undefined} summary that has just come
 * @param {Params | null} params
 * @param {number} asked when the request was sent
 */
function noteClockDifference(summary, params, asked) {
  const clusterNow = Date.parse(summary?.to ?? '') + parseDuration(String(params?.to || '0s'));
  if (summary && !params?.cursor && !Number.isNaN(clusterNow)) clockDifferences.set(summary, clusterNow - Math.min(Math.max(clusterNow, asked), Date.now()));
}

/**
 * Makes a request whose reply is one object.
 * @param {string} endpoint
 * @param {Params | null} params
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
export async function ask(endpoint, params, signal) {
  const asked = Date.now();
  const reply = await (await send(endpoint, params, signal)).json();
  noteClockDifference(reply.summary, params, asked);
  return reply;
}

/**
 * Sends one object, and returns the reply.
 * @param {string} endpoint
 * @param {object} body
 */
export const tell = async (endpoint, body) => (await send(endpoint, { timeout: '10s' }, undefined, body)).json();

/**
 * Makes a request whose reply is a stream. It hands on the lines as they come, and yields the other records.
 * @param {string} endpoint
 * @param {Params} params
 * @param {AbortSignal} signal
 * @param {(lines: Line[]) => void} onLines
 * @returns {AsyncGenerator<Trailer, void>}
 */
export async function* trailers(endpoint, params, signal, onLines) {
  const asked = Date.now();
  const response = await send(endpoint, params, signal);
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ''; ;) {
    const { value } = await reader.read().catch(() => ({ value: undefined }));
    signal.throwIfAborted();
    if (value === undefined) return;
    const records = (rest + value).split('\n');
    rest = records.pop() ?? '';
    /** @type {Line[]} */
    const lines = [];
    for (const text of records) {
      const record = JSON.parse(text);
      if (record.id) {
        // With no prototype, a field named "constructor" is present only if it was sent.
        record.fields = Object.setPrototypeOf(record.fields ?? {}, null);
        if (record.quoted) Object.setPrototypeOf(record.quoted, null);
        lines.push(record);
        continue;
      }
      if (record.summary || record.checkpoint) onLines(lines.splice(0));
      noteClockDifference(record.summary, params, asked);
      yield record;
      signal.throwIfAborted();
    }
    if (lines.length > 0) onLines(lines);
  }
}

/**
 * Reads as far as the summary, and leaves the rest. It throws if the stream ends first.
 * @param {AsyncGenerator<Trailer, void>} records
 * @param {(checkpoint: Checkpoint) => void} [onCheckpoint]
 * @returns {Promise<Summary>}
 */
export async function untilSummary(records, onCheckpoint) {
  for (;;) {
    const { value } = await records.next();
    if (!value) throw new Error('The answer broke off before its summary, so lines may be missing.');
    if (value.summary) return value.summary;
    if (value.checkpoint) onCheckpoint?.(value.checkpoint);
  }
}

/**
 * Reads a stream that ends with its summary.
 * @param {string} endpoint
 * @param {Params} params
 * @param {AbortSignal} signal
 * @param {(lines: Line[]) => void} onLines
 * @param {(checkpoint: Checkpoint) => void} [onCheckpoint]
 */
export const stream = (endpoint, params, signal, onLines, onCheckpoint) => untilSummary(trailers(endpoint, params, signal, onLines), onCheckpoint);

/**
 * Collects a short stream.
 * @param {string} endpoint
 * @param {Params} params
 * @param {AbortSignal} signal
 */
export async function collect(endpoint, params, signal) {
  /** @type {Line[][]} */
  const chunks = [];
  const summary = await stream(endpoint, params, signal, (lines) => chunks.push(lines));
  return { lines: chunks.flat(), summary };
}

/**
 * Whether the gateway replies to something trivial in time, which tells a long search from a frozen gateway.
 * A refused connection counts as a reply, since a dead gateway breaks its requests by itself.
 * @param {number} ms
 * @param {AbortSignal} signal
 */
export function repliesWithin(ms, signal) {
  const over = new AbortController();
  const either = AbortSignal.any([signal, over.signal]);
  const reply = fetch('healthz', { method: 'HEAD', cache: 'no-store', signal: either }).then((response) => response.status !== 504, () => true);
  return Promise.race([reply, pause(ms, either).then(() => false)]).finally(() => over.abort());
}

/** Keeps only the latest of some requests alive. */
export class Latest {
  #controller = new AbortController();

  /** Cancels the last request, and returns the signal for the next. */
  next() {
    this.cancel();
    this.#controller = new AbortController();
    return this.#controller.signal;
  }

  cancel() {
    this.#controller.abort();
  }
}

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Resolves after a while, or as soon as the signal aborts.
 * @param {number} ms
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
export function pause(ms, signal) {
  return new Promise((resolve) => {
    const done = () => {
      clearTimeout(timer);
      signal.removeEventListener('abort', done);
      resolve();
    };
    const timer = setTimeout(done, signal.aborted ? 0 : ms);
    signal.addEventListener('abort', done);
  });
}
