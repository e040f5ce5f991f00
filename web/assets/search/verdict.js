// Says plainly whether an answer is whole.

import { go } from '../app/state.js';
import { h } from '../lib/dom.js';
import { bytes, elapsed, groupBy, grouped, shardRanges } from '../lib/format.js';
import { brief } from '../lib/text.js';
import { button, icon } from '../lib/widgets.js';

/** @import {ClusterVerdict, Hint, Missing, Summary} from '../lib/types.js' */
/** @import {Child} from '../lib/dom.js' */

/**
 * @param {'good' | 'caution' | 'bad' | 'live' | ''} tone empty while waiting
 * @param {string} word
 * @param {string} [detail]
 */
export function badge(tone, word, detail) {
  const sign = tone === '' ? h('span', 'spinner') : tone === 'live' ? h('span', 'dot good pulse') : icon(tone === 'good' ? 'check' : 'alert');
  return h('span', `verdict ${tone}`, sign, h('span', {}, h('strong', {}, word), detail && `, ${detail}`));
}

/**
 * How many shards answered, in all the clusters that were asked.
 * @param {Summary} summary
 */
export const answeredShards = (summary) => (summary.clusters ?? [summary]).reduce((sum, { answered }) => sum + answered.length, 0);

/** @param {ClusterVerdict} verdict */
function clusterBadge({ name, status, answered, missing }) {
  const word = status === 'partial' && answered.length === 0 && !missing.some(({ doubt }) => doubt) ? 'missing' : status;
  return h('span', `verdict of-cluster ${word === 'complete' ? 'good' : word === 'partial' ? 'caution' : 'bad'}`, h('span', {}, h('strong', {}, name), ` ${word}`));
}

/** @param {Summary} summary */
export function verdictOf(summary) {
  const { status, missing, clusters, stats } = summary;
  if (status === 'busy') return badge('bad', 'Busy');
  const answered = answeredShards(summary), doubted = missing.filter(({ doubt }) => doubt).length;
  const detail = `${grouped(answered + doubted)} of ${grouped(answered + missing.length)} shards, ${doubted ? `${grouped(doubted)} in doubt, ` : ''}${elapsed(stats.elapsed_ms)}`;
  const whole = status === 'complete' ? badge('good', 'Complete', detail) : badge('caution', 'Partial', detail);
  return clusters ? h('span', 'inline wrap', whole, clusters.map(clusterBadge)) : whole;
}

/**
 * Spells "shard 2", or "shard 2 and shards 0–3 of us".
 * @param {Missing[]} missing
 * @param {number} [maxRuns]
 */
export const spellMissing = (missing, maxRuns) => [...groupBy(missing, (m) => m.cluster ?? '')]
  .map(([cluster, group]) => shardRanges(group.map((m) => m.shard), maxRuns) + (cluster && ` of ${cluster}`)).join(' and ');

/**
 * Whether some shard gave no full answer. One that is only in doubt gave all that it has.
 * @param {Summary | null} summary
 */
export const lacksShards = (summary) => summary?.missing.some(({ doubt }) => !doubt) ?? false;

/**
 * Says why the question may not be the one meant, and offers each likelier one.
 * @param {Hint[]} hints
 */
export function hintList(hints) {
  if (hints.length === 0) return undefined;
  return h('div', 'hints', hints.map(({ message, query }) => {
    const offer = query !== undefined && button(`Search for ${brief(query, 120)}`, () => go({ q: query, line: '' }), { title: query });
    return h('div', { class: 'banner', role: 'status' }, h('div', {}, brief(message, 1000)), offer);
  }));
}

/**
 * @param {Missing[]} missing
 * @param {number} [maxRuns] of shard numbers for each reason, so that the reasons stay in sight
 */
export function missingList(missing, maxRuns = 6) {
  return h('ul', 'missing', [...groupBy(missing, (m) => m.reason)].map(([reason, group]) =>
    h('li', {}, h('strong', { title: spellMissing(group) }, spellMissing(group, maxRuns)), `: ${reason}`)));
}

/**
 * @param {'caution' | 'bad'} tone
 * @param {Child[]} content
 * @param {...Child} actions
 */
export function banner(tone, content, ...actions) {
  return h('div', { class: `banner ${tone}`, role: 'alert' }, h('div', {}, content), h('div', 'inline wrap', actions));
}

const unreadSize = /may need ([\d.]+) ([kMGTP]?)B of it/;

/**
 * Whether every shard answered, and some lacked the time to read their cold lines.
 * @param {Summary} summary
 */
export const onlyLacksArchive = ({ missing }) => missing.length > 0 && missing.every(({ reason }) => unreadSize.test(reason));

/**
 * A few words beside a chart or a list that is not whole, or false if it is.
 * @param {Summary} summary
 */
export function caveat(summary) {
  const { status, missing } = summary;
  if (status === 'complete') return false;
  if (onlyLacksArchive(summary)) {
    const unread = missing.map(({ reason }) => unreadSize.exec(reason));
    const size = unread.reduce((sum, found) => sum + Number(found?.[1]) * 1000 ** ' kMGTP'.indexOf(found?.[2] || ' '), 0);
    return `Partial: needs up to ${bytes(size)} from the archive`;
  }
  const verb = missing.every(({ doubt }) => doubt) ? 'may lack lines of' : 'lacks';
  return status === 'busy' ? 'The cluster is busy' : `Partial: ${verb} ${missing.length > 3 ? `${missing.length} shards` : spellMissing(missing)}`;
}
