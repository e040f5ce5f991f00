// The offer to wait longer for an answer that was partial.

import { go, state } from '../app/state.js';
import { parseDuration, second } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { lacksShards } from './verdict.js';

/** In seconds. */
export const maxTimeout = 3600;
const longTimeout = 30;

/**
 * Offers to ask again, for as long as the shards say that they need. Without their word, it offers longTimeout, and then ever more.
 * @param {import('../lib/types.js').Summary} summary
 * @param {string} [className]
 */
export function waitButton(summary, className) {
  const had = Number(state.timeout) || 0;
  const needs = summary.missing.map(({ reason }) => parseDuration(/takes about ([\dhms]+)/.exec(reason)?.[1] ?? '') / second || 0);
  const needed = Math.ceil(Math.max(...needs, longTimeout));
  const timeout = Math.min(needed > had ? needed : Math.ceil(4 * had), maxTimeout);
  return lacksShards(summary) && timeout > had && button(`Retry, waiting ${timeout} s`, () => go({ timeout: String(timeout) }), { class: className });
}

/**
 * Offers the part of the range that some shard did not reach, if every such shard says where it stopped.
 * @param {import('../lib/types.js').Summary} summary
 */
export function restButton({ missing, from, to }) {
  const stops = missing.map(({ reason }) => /For the rest, ask with (from|to)=(\S+Z)\./.exec(reason));
  if (!from || !to || !stops.every((stop) => stop !== null)) return false;
  const toNanos = (/** @type {string} */ time) => time.replace(/(?:\.(\d+))?Z$/, (_, digits = '') => `.${digits.padEnd(9, '0')}Z`);
  const times = stops.map(([, , time]) => toNanos(time)).sort();
  return button('Search the rest', () => go(stops[0][1] === 'to' ? { from, to: times.at(-1) } : { from: times[0], to }));
}
