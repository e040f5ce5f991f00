// Shows the matching lines by pattern, beside how many each had just before.

import { go, state } from '../app/state.js';
import { ask, Latest, messageOf } from '../lib/api.js';
import { fill, h, svg } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { levelKind } from '../lib/levels.js';
import { isRise } from '../lib/rise.js';
import { brief, visible } from '../lib/text.js';
import { between, describeRange, resolve } from '../lib/time.js';
import { button, iconButton } from '../lib/widgets.js';
import { narrow } from '../lines/actions.js';
import { niceStep } from './chart.js';
import { countTimeout } from './histogram.js';
import { StandingOut } from './standout.js';
import { badge, banner, missingList, verdictOf } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Pattern, Patterns} from '../lib/types.js' */
/** @import {Status} from './view.js' */

const maxPatterns = 200, fewChanges = 6, trendSteps = 36;

export class PatternsView {
  element = h('div', { class: 'patterns', role: 'region', 'aria-label': 'Patterns' });
  /** @type {Status} */
  status = { verdict: badge('', 'Searching') };
  #values = new StandingOut();
  #request = new Latest();
  /** Draws again what has times in it. */
  redraw = () => {};

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.onChange = onChange;
  }

  reset() {
    this.#request.cancel();
    this.redraw = () => {};
    this.status = { verdict: badge('', 'Searching') };
    fill(this.element);
  }

  /**
   * @param {Range} range
   * @param {() => string[]} fieldNames
   * @param {boolean} shardsMissing
   */
  async load(range, fieldNames, shardsMissing) {
    this.reset();
    this.onChange();
    const signal = this.#request.next();
    const { start, end } = resolve(range);
    const length = Math.max(Math.round(end - start), 1), earlier = between(start - length || 0, start || 0);
    const [q, timeout] = [state.q.trim() || '*', countTimeout(shardsMissing)];
    const retry = button('Retry', () => this.load(range, fieldNames, false));
    try {
      /** @type {Patterns} */
      const reply = await ask('patterns', { q, ...range, compare: `${length}ms`, step: `${niceStep(length / trendSteps)}ms`, limit: maxPatterns, timeout }, signal);
      this.status = statusOf(reply, retry);
      if (reply.summary.status === 'busy') return;
      const changes = state.show === 'changes';
      this.redraw = () => fill(this.element, changes ? [changesIn(reply, earlier), this.#values.element] : allOf(reply, earlier));
      this.redraw();
      if (changes) this.#values.load({ q, timeout }, range, earlier, fieldNames(), signal);
    } catch (error) {
      if (!signal.aborted) this.status = { verdict: badge('bad', 'Failed'), banner: banner('bad', [messageOf(error)], retry) };
    } finally {
      this.onChange();
    }
  }
}

/**
 * @param {Patterns} reply
 * @param {HTMLElement} retry
 * @returns {Status}
 */
function statusOf({ patterns, total, truncated, unlisted = 0, summary }, retry) {
  const verdict = verdictOf(summary);
  if (summary.status === 'busy') return { verdict, banner: banner('bad', ['The cluster had no room for this query, so nothing was searched.'], retry) };
  const extent = truncated ? `${counted(patterns.length, 'pattern')}; others have ${grouped(unlisted)} of ${counted(total, 'line')}` : counted(patterns.length, 'pattern');
  const lacking = summary.status === 'partial' ? banner('caution', [h('strong', {}, 'These numbers may lack some lines.'), missingList(summary.missing)], retry) : undefined;
  return { verdict, extent, banner: lacking, hints: summary.hints };
}

/** @param {number[]} counts */
const sum = (counts) => counts.reduce((a, b) => a + b, 0);

/**
 * Whether the earlier range tells patterns apart. Where the logs hardly reach back into it, every pattern seems new or surging.
 * @param {Pattern[]} patterns
 */
function hasHistory(patterns) {
  const common = patterns.filter(({ count }) => count >= 30);
  return patterns.some(({ before }) => before) && (common.length < 5 || common.some(({ change }) => !change));
}

/**
 * Marks the patterns that began or grew within the range, and puts those first.
 * @param {Pattern[]} patterns
 * @returns {Pattern[]}
 */
function byTrend(patterns) {
  const firstStep = (/** @type {Pattern} */ { trend = [] }) => trend.findIndex((count) => count > 0);
  const start = Math.min(...patterns.map(firstStep));
  const marked = patterns.map((pattern) => {
    const trend = pattern.trend?.slice(start) ?? [], silent = firstStep(pattern) - start, half = Math.floor(trend.length / 2);
    // At its later rate, the pattern would have had so many lines in its silence that chance cannot explain that.
    const began = silent >= 2 && (pattern.count * silent) / (trend.length - silent) >= 9;
    const grew = half > 1 && isRise(sum(trend.slice(-half)), sum(trend.slice(0, half)));
    return /** @type {Pattern} */ ({ ...pattern, before: undefined, change: began ? 'new' : grew ? 'surging' : undefined });
  });
  return ['new', 'surging', undefined].flatMap((kind) => marked.filter(({ change }) => change === kind).sort((a, b) => b.count - a.count));
}

/**
 * @param {Patterns} reply
 * @param {Range} earlier
 */
function allOf({ patterns }, earlier) {
  if (patterns.length === 0) return h('p', 'muted note', 'No line matches.');
  return hasHistory(patterns) ? table(patterns, earlier) : table(byTrend(patterns));
}

/**
 * @param {Patterns} reply
 * @param {Range} earlier
 */
function changesIn({ patterns }, earlier) {
  // Any range has new patterns of a line or two, which matter only if nothing else has changed.
  const rises = patterns.filter(({ count, before = 0 }) => isRise(count, before));
  const changed = rises.length > 0 ? rises : patterns.filter(({ change }) => change);
  const all = button('All patterns', () => go({ show: 'patterns' }), { class: 'small' });
  return h('section', {},
    h('h2', {}, 'What is different here? ', h('span', 'muted', `Against ${describeRange(earlier)}`)),
    changed.length === 0 ? h('p', 'muted note', 'No pattern is new or surging.') : table(changed.slice(0, fewChanges), earlier),
    h('p', 'inline note muted', changed.length > fewChanges && `And ${grouped(changed.length - fewChanges)} more.`, all));
}

/**
 * @param {Pattern[]} patterns
 * @param {Range} [earlier] the range of their counts before
 */
function table(patterns, earlier) {
  return h('table', {},
    h('thead', {}, h('tr', {},
      h('th', { class: 'number', scope: 'col' }, 'Lines'),
      earlier && h('th', { class: 'number', scope: 'col', title: describeRange(earlier) }, 'Before'),
      h('th', { class: 'trend', scope: 'col' }, 'Trend'), h('th', { scope: 'col', colspan: 2 }, 'Pattern'))),
    h('tbody', {}, patterns.map(row)));
}

/** @param {Pattern} pattern */
function row({ pattern, count, before, change, filter, trend = [], sample }) {
  const only = () => narrow(filter, { show: '' });
  const name = brief(pattern, 60);
  const text = visible(pattern).split('<_>').flatMap((part, i) => (i === 0 ? part : [h('var', {}, '<_>'), part]));
  const service = sample && Object.hasOwn(sample.fields, 'service') && h('span', 'service', brief(sample.fields.service, 40));
  return h('tr', `level-${levelKind(sample?.fields.level)}`,
    h('td', 'number', grouped(count)),
    before !== undefined && h('td', 'number muted', grouped(before)),
    h('td', 'trend', sparkline(trend)),
    h('td', 'pattern',
      h('button', { type: 'button', title: 'Show these lines', onclick: only },
        change && h('span', `tag ${change === 'new' ? 'bad' : 'caution'}`, change), pattern === '' ? h('em', {}, '(no message)') : text),
      sample && h('div', { class: 'sample', title: 'One of its lines' }, service, brief(sample.message, 300))),
    h('td', {}, h('span', 'tools',
      iconButton('plus', `Only ${name}`, only),
      iconButton('minus', `Exclude ${name}`, () => narrow(/"\) -pattern\(/.test(filter) ? `-(${filter})` : `-${filter}`)))));
}

/** @param {number[]} counts */
function sparkline(counts) {
  const height = 22, most = Math.max(...counts, 1);
  const bars = counts.map((count, i) => (count > 0 ? `M${i} ${height}v${-Math.max((count / most) * height, 1.5)}h.8V${height}z` : ''));
  return svg('svg', { viewBox: `0 0 ${counts.length} ${height}`, preserveAspectRatio: 'none', 'aria-hidden': true }, svg('path', { d: bars.join('') }));
}
