// Shows the matching lines by pattern, beside how many each had just before.

import { go, state } from '../app/state.js';
import { ask, Latest, messageOf } from '../lib/api.js';
import { fill, h, svg } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { levelKind } from '../lib/levels.js';
import { isRise } from '../lib/rise.js';
import { brief, visible } from '../lib/text.js';
import { describeRange, resolve, stamp } from '../lib/time.js';
import { button, iconButton } from '../lib/widgets.js';
import { narrow } from '../lines/actions.js';
import { niceStep } from './chart.js';
import { countedRange, mayHaveSubquery, openCounted } from './counted.js';
import { countTimeout } from './histogram.js';
import { historyOf, markedByRates, rangeBefore, shiftOf } from './history.js';
import { waitButton } from './patience.js';
import { StandingOut } from './standout.js';
import { compareMenu } from './steps.js';
import { badge, banner, missingList, verdictOf } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Pattern, Patterns, Summary} from '../lib/types.js' */
/** @import {History} from './history.js' */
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
   * @param {() => string[]} fieldNames those that the matching lines are known to have
   * @param {boolean} shardsMissing
   */
  async load(range, fieldNames, shardsMissing) {
    this.reset();
    this.onChange();
    const signal = this.#request.next();
    const { start, end } = resolve(range);
    const length = Math.max(Math.round(end - start), 1), step = niceStep(length / trendSteps);
    const [q, timeout] = [state.q.trim() || '*', countTimeout(shardsMissing)];
    const retry = button('Retry', () => this.load(range, fieldNames, false));
    try {
      // One pass counts both ranges, so it cannot run a subquery for each.
      const compares = !(mayHaveSubquery() && (await ask('parse', { q }, signal)).subqueries);
      /** @type {[Patterns, History]} */
      const [reply, history] = await Promise.all([
        ask('patterns', { q, ...range, compare: compares && rangeBefore(range) ? `${shiftOf(range)}ms` : '', step: `${step}ms`, limit: maxPatterns, timeout }, signal),
        historyOf(range, timeout, signal)]);
      signal.throwIfAborted();
      reply.patterns ??= []; // An answer that is empty for lack of its subquery has only a summary.
      this.status = statusOf(reply, retry);
      const { summary } = reply;
      if (summary.status !== 'complete' && reply.patterns.length === 0) return;
      const firstStep = Math.max(Math.floor((history.begin - Date.parse(reply.trend_from ?? '')) / step) || 0, 0);
      const basis = compares ? history : { covered: 0, begin: history.begin, subquery: true };
      const patterns = basis.covered === 1 ? reply.patterns : markedByRates(reply.patterns, basis.covered, firstStep);
      const changes = state.show === 'changes', { earlier, covered } = history;
      this.redraw = () => fill(this.element, h('div', 'note', compareMenu('just before')),
        changes ? [changesIn(patterns, basis, summary), earlier && this.#values.element] : allOf(patterns, basis, summary));
      this.redraw();
      if (changes && earlier) this.#values.load({ q, timeout }, range, { earlier, covered }, fieldNames(), signal);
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
  const lacking = summary.status === 'partial' ? banner('caution', [h('strong', {}, 'These numbers may lack some lines.'), missingList(summary.missing)], retry, waitButton(summary)) : undefined;
  return { verdict, extent: lacking && patterns.length === 0 ? '' : extent, banner: lacking, hints: summary.hints };
}

/**
 * Says how the marks were made, unless that was by the whole of the earlier range.
 * @param {History} history
 */
function historyNote({ covered, begin, subquery }) {
  if (covered === 1) return undefined;
  if (subquery) return h('p', 'muted note', 'The patterns of a query with a subquery are not compared with an earlier range. The marks go by the trends.');
  const since = Number.isNaN(begin) ? 'No line is known from the earlier range' : `The logs begin at ${stamp(begin).slice(0, 19)}, or resume then`;
  return h('p', 'muted note', covered > 0
    ? `${since}, so “Before” covers only ${Math.ceil(100 * covered)}% of the earlier range. The marks go by rates and trends.`
    : `${since}, so there is nothing earlier to compare with. The marks go by the trends.`);
}

/**
 * @param {Pattern[]} patterns
 * @param {History} history
 * @param {Summary} summary
 */
const allOf = (patterns, history, summary) => (patterns.length === 0 ? h('p', 'muted note', 'No line matches.') : [historyNote(history), table(patterns, summary, history.earlier)]);

/**
 * @param {Pattern[]} patterns
 * @param {History} history
 * @param {Summary} summary
 */
function changesIn(patterns, history, summary) {
  const { earlier, covered } = history;
  // Any range has new patterns of a line or two, which matter only if nothing else has changed.
  const marked = patterns.filter(({ change }) => change), rises = marked.filter(({ count, before = 0 }) => covered < 1 || isRise(count, before));
  const changed = rises.length > 0 ? rises : marked;
  const none = earlier ? 'No pattern is new or surging.' : 'No pattern begins or grows within this range.';
  const all = button('All patterns', () => go({ show: 'patterns' }), { class: 'small' });
  return h('section', {},
    h('h2', {}, 'What is different here? ', earlier && h('span', 'muted', `Against ${describeRange(earlier)}`)),
    historyNote(history),
    changed.length === 0 ? summary.status === 'complete' && h('p', 'muted note', none) : table(changed.slice(0, fewChanges), summary, earlier),
    h('p', 'inline note muted', changed.length > fewChanges && `And ${grouped(changed.length - fewChanges)} more.`, all));
}

/**
 * @param {Pattern[]} patterns
 * @param {Summary} summary
 * @param {Range} [earlier] the range of their counts before
 */
function table(patterns, summary, earlier) {
  return h('table', {},
    h('thead', {}, h('tr', {},
      h('th', { class: 'number', scope: 'col' }, 'Lines'),
      earlier && h('th', { class: 'number', scope: 'col', title: describeRange(earlier) }, 'Before'),
      h('th', { class: 'trend', scope: 'col' }, 'Trend'), h('th', { scope: 'col', colspan: 2 }, 'Pattern'))),
    h('tbody', {}, patterns.map((pattern) => row(pattern, summary))));
}

/**
 * @param {Pattern} pattern
 * @param {Summary} summary
 */
function row({ pattern, count, before, change, filter, trend = [], sample }, summary) {
  const only = () => openCounted({ count, summary }, countedRange(summary), { and: filter }, { show: '' });
  const name = brief(pattern, 60);
  const text = visible(pattern).split(/(<[_!]>)/).map((part, i) => (i % 2 ? h('var', { title: part === '<!>' && 'A word of failure' }, part) : part));
  const service = sample && Object.hasOwn(sample.fields, 'service') && h('span', 'service', brief(sample.fields.service, 40));
  return h('tr', `level-${levelKind(sample?.fields.level)}`,
    h('td', 'number', grouped(count)),
    before !== undefined && h('td', 'number muted', grouped(before)),
    h('td', 'trend', sparkline(trend)),
    h('td', 'pattern',
      h('button', { type: 'button', title: 'Show these lines', onclick: only },
        change && h('span', `tag ${change === 'new' ? 'bad' : 'caution'}`, change), pattern === '' ? h('em', {}, '(no message)') : text),
      sample && h('div', { class: 'sample', title: 'One of its lines' }, service, brief(sample.message || Object.entries(sample.fields).map((field) => field.join('=')).join(' '), 300))),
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
