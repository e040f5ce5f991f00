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
