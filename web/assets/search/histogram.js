// Counts the whole range by level, however few lines the list has loaded.

import { go, state } from '../app/state.js';
import { ask, Latest, messageOf } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { levelKind, levelKinds } from '../lib/levels.js';
import { brief } from '../lib/text.js';
import { resolve } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { Chart, niceStep } from './chart.js';
import { searchedLabel } from './clock.js';
import { chooseValue, openCounted } from './counted.js';
import { waitButton } from './patience.js';
import { pageTimeout } from './results.js';
import { caveat } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Count} from '../lib/types.js' */

const barWidth = 14, maxLegend = 7;

/**
 * A count reads the whole range where a page of lines stops early, so it gets
 * longer, unless it would only spend that time waiting for a missing shard.
 * @param {boolean} shardsMissing
 */
export const countTimeout = (shardsMissing) => `${Math.max(pageTimeout(), shardsMissing ? 0 : 10)}s`;

export class Histogram {
  /** How many lines match, if every shard has said. @type {number | null} */
  total = null;
  chart = new Chart((clicked, part, whole) => openCounted(clicked, whole, null, { ...part, live: '' }));
  #legend = h('div', 'legend', h('span', 'muted', 'Counting…'));
  #request = new Latest();
  #patient = false;
  /** @type {Range} */
  #range = { from: state.from, to: state.to };

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.onChange = onChange;
    this.element = h('section', { class: 'histogram', 'aria-label': 'Matching lines over time' }, this.#legend, this.chart.element);
  }

  get isCounting() {
    return this.element.matches('.stale');
  }

  /** Dims the last search's chart until the next is counted. */
  reset() {
    this.#request.cancel();
    this.total = null;
    this.#patient = false;
    this.chart.leave();
    this.element.classList.add('stale');
  }

  /** Stops a count from waiting out its long deadline for shards that are known to be missing. */
  hurry() {
    if (this.#patient && this.isCounting) this.load(this.#range, { shardsMissing: true });
  }

  /**
   * @param {Range} range
   * @param {{quietly?: boolean, shardsMissing?: boolean}} [options] quietly does not dim the chart meanwhile
   */
  async load(range, { quietly = false, shardsMissing = false } = {}) {
    const signal = this.#request.next();
    this.#range = range;
    const step = this.stepFor(range);
    this.total = null;
    this.#patient = !shardsMissing;
    if (!quietly) this.element.classList.add('stale');
    try {
      const timeout = countTimeout(shardsMissing);
      /** @type {Count} */
      const count = await ask('count', { q: state.q.trim() || '*', ...range, step: `${step}ms`, by: 'level', timeout }, signal);
      if (count.summary.status === 'busy') throw new Error('The cluster is busy.');
      this.show(count, step, range);
    } catch (error) {
      if (signal.aborted) return;
      this.chart.show(null, step);
      fill(this.#legend, h('span', 'muted', `No chart: ${messageOf(error)}`), this.#retry());
      this.element.classList.remove('stale');
      this.onChange();
    }
  }

  /**
   * In milliseconds.
   * @param {Range} range
   */
  stepFor(range) {
    const { start, end } = resolve(range);
    return niceStep((end - start) / (Math.min(this.element.clientWidth || innerWidth, 2000) / barWidth));
  }

  /**
   * @param {Count} count
   * @param {number} step
   * @param {Range} range what to count again
   */
  show(count, step, range) {
    this.#range = range;
    if (count.summary.status === 'complete') this.total = count.total;
    this.chart.show(count, step);
    this.#showLegend(count);
    this.element.classList.remove('stale');
    this.onChange();
  }

  #retry() {
    return button('Count again', () => this.load(this.#range), { class: 'small' });
  }

  /** @param {Count} count */
  #showLegend({ buckets, total, truncated, summary }) {
    /** @type {Map<string | undefined, number>} */
    const levels = new Map();
    for (const { value, count } of buckets) levels.set(value, (levels.get(value) ?? 0) + count);
    const rank = (/** @type {string | undefined} */ level) => levelKinds.indexOf(levelKind(level));
    const warning = caveat(summary) || (truncated && 'Too many levels: the chart has only the largest');
    fill(this.#legend,
      h('strong', {}, summary.status === 'complete' ? counted(total, 'line') : total > 0 ? `At least ${counted(total, 'line')}` : 'Not counted'),
      [...levels].sort((a, b) => b[1] - a[1]).slice(0, maxLegend).sort((a, b) => rank(a[0]) - rank(b[0])).map(([level, n]) =>
        h('button', {
          type: 'button', class: `level-${levelKind(level)}`, disabled: level === undefined, title: level && `Only level ${brief(level, 20)}`,
          onclick: () => level !== undefined && chooseValue(summary, 'level', { value: level, quoted: buckets.find(({ value }) => value === level)?.quoted, count: n }),
        }, h('span', 'swatch'), brief(level ?? 'no level', 20), h('span', 'muted', grouped(n)))),
      searchedLabel(summary),
      warning ? [h('span', 'caveat', warning), this.#retry(), waitButton(summary, 'small')] : total > 0 && this.#offer());
  }

  /** A range with a fixed end was most likely dragged over something odd. */
  #offer() {
    if (state.to === '' || state.live) return h('span', 'hint', 'Drag over a spike to zoom, and see what is different');
    return button('What is different here?', () => go({ show: 'changes', line: '' }), { class: 'small primary different', title: 'Compare with the time just before (d)' });
  }
}
