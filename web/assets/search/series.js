// Draws one function of a stats stage over time, with a line for each group.

import { fill, h, styled, svg } from '../lib/dom.js';
import { statistic } from '../lib/format.js';
import { stamp } from '../lib/time.js';
import { timeTicks } from './chart.js';

/** @typedef {{name: string, colour: number, values: Map<number, number>}} Series Its values are by the start of their step. */
/** @typedef {{start: number, end: number, step: number}} Axis In milliseconds. */

/** As many as there are colours. */
export const maxSeries = 8;

const margin = { left: 52, right: 8, top: 8, bottom: 20 };
const short = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });

/**
 * The round number, of two digits, that is next further from 0.
 * @param {number} n
 */
function roundOut(n) {
  const unit = 2 * 10 ** Math.floor(Math.log10(Math.abs(n) / 3));
  return n && Math.sign(n) * Math.ceil(Math.abs(n) / unit) * unit;
}

export class SeriesChart {
  #plot = svg('svg', { 'aria-hidden': true });
  #rule = h('div', { class: 'band', hidden: true });
  #tip = h('div', { class: 'tip', hidden: true });
  element = h('div', 'chart series', this.#plot, this.#rule, this.#tip);

  /**
   * @param {Series[]} series
   * @param {Axis} axis
   */
  constructor(series, axis) {
    this.series = series;
    this.axis = axis;
    new ResizeObserver(() => this.#draw()).observe(this.element);
    this.element.addEventListener('pointermove', (event) => this.#hover(event.clientX - this.element.getBoundingClientRect().left));
    this.element.addEventListener('pointerleave', () => (this.#rule.hidden = this.#tip.hidden = true));
  }

  get #width() {
    return this.element.clientWidth - margin.left - margin.right;
  }

  /** @param {number} time */
  #x(time) {
    const { start, end } = this.axis;
    return margin.left + Math.min(Math.max((time - start) / (end - start), 0), 1) * this.#width;
  }

  #draw() {
    if (this.#width <= 0) return;
    const all = this.series.flatMap(({ values }) => [...values.values()]);
    const low = roundOut(all.reduce((a, b) => Math.min(a, b), 0)), high = roundOut(all.reduce((a, b) => Math.max(a, b), 0)) || (low < 0 ? 0 : 1);
    const floor = this.element.clientHeight - margin.bottom, { start, end, step } = this.axis;
    const y = (/** @type {number} */ value) => floor - ((value - low) / (high - low)) * (floor - margin.top);
    // A step with no value breaks the line. A point by itself is a line of no length, whose round ends show.
    const path = (/** @type {Map<number, number>} */ values) => [...values].sort(([a], [b]) => a - b)
      .map(([time, value]) => `${values.has(time - step) ? 'L' : 'M'}${this.#x(time + step / 2)} ${y(value)}h0`).join('');
    fill(this.#plot,
      [low, (low + high) / 2, high].flatMap((n) => [
        svg('line', { x1: margin.left, x2: margin.left + this.#width, y1: y(n) + 0.5, y2: y(n) + 0.5 }),
        svg('text', { x: margin.left - 6, y: y(n) + 4, 'text-anchor': 'end' }, short.format(n)),
      ]),
      this.series.map(({ colour, values }) => svg('path', { class: `series-${colour}`, d: path(values) })).reverse(),
      timeTicks(start, end, margin.left, this.#width, floor + 15));
  }

  /** @param {number} x */
  #hover(x) {
    const { start, end, step } = this.axis;
    const time = Math.floor((start + Math.min(Math.max((x - margin.left) / this.#width, 0), 0.9999) * (end - start)) / step) * step;
    fill(this.#tip, h('strong', {}, stamp(time).slice(5, step < 1000 ? 23 : 19)),
      this.series.map(({ name, colour, values }) =>
        values.has(time) && h('div', `series-${colour}`, h('span', 'swatch'), name, h('span', {}, statistic(values.get(time))))));
    styled(this.#rule, { left: `${this.#x(time)}px`, width: `${this.#x(time + step) - this.#x(time)}px` });
    styled(this.#tip, { left: `${x}px`, translate: x > this.#width / 2 ? 'calc(-100% - 16px)' : '16px' });
    this.#rule.hidden = this.#tip.hidden = false;
  }
}
