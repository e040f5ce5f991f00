// Draws one function of a stats stage over time, with a line for each group. A click opens the nearest point.

import { fill, h, styled, svg } from '../lib/dom.js';
import { statistic } from '../lib/format.js';
import { stamp } from '../lib/time.js';
import { timeTicks } from './chart.js';

/** @typedef {{start: number, end: number, value: number, unfinished: boolean, open: () => void}} Point One step's value, or that of a part of it. open shows its lines. */
/** @typedef {{name: string, colour: number, earlier: boolean, points: Point[]}} Series One of the earlier range is dashed. Its points are in order. */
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

/** Whether a point has no neighbour to draw a line to. @type {(point: Point, i: number, points: Point[]) => boolean} */
const isAlone = ({ start, end }, i, points) => points[i - 1]?.end !== start && points[i + 1]?.start !== end;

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
    this.points = series.flatMap(({ points }) => points);
    this.low = roundOut(this.points.reduce((least, { value }) => Math.min(least, value), 0));
    this.high = roundOut(this.points.reduce((most, { value }) => Math.max(most, value), 0)) || (this.low < 0 ? 0 : 1);
    new ResizeObserver(() => this.#draw()).observe(this.element);
    if (this.points.length === 0) return;
    this.element.addEventListener('pointermove', (event) => this.#hover(this.#nearest(event)));
    this.element.addEventListener('click', (event) => this.#nearest(event).open());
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

  /** @param {Point} point */
  #middle({ start, end }) {
    return (this.#x(start) + this.#x(end)) / 2;
  }

  /** @param {number} value */
  #y(value) {
    const floor = this.element.clientHeight - margin.bottom;
    return floor - ((value - this.low) / (this.high - this.low)) * (floor - margin.top);
  }

  #draw() {
    if (this.#width <= 0) return;
    const { low, high } = this, floor = this.element.clientHeight - margin.bottom, { start, end } = this.axis;
    const y = (/** @type {number} */ value) => this.#y(value);
    // A step with no value breaks the line.
    const path = (/** @type {Point[]} */ points) => points
      .map((point, i) => `${points[i - 1]?.end === point.start ? 'L' : 'M'}${this.#middle(point)} ${y(point.value)}`).join('');
    const finished = this.series.map((each) => ({ ...each, points: each.points.filter((point) => !point.unfinished) }));
    fill(this.#plot,
      [low, (low + high) / 2, high].flatMap((n) => [
        svg('line', { x1: margin.left, x2: margin.left + this.#width, y1: y(n) + 0.5, y2: y(n) + 0.5 }),
        svg('text', { x: margin.left - 6, y: y(n) + 4, 'text-anchor': 'end' }, short.format(n)),
      ]),
      this.series.flatMap(({ colour, points }) => points.flatMap((point, i) => (point.unfinished ? [
        svg('path', { class: `series-${colour} unfinished`, d: path(points.slice(Math.max(i - 1, 0), i + 2)) }),
        svg('circle', { class: `series-${colour} unfinished`, cx: this.#middle(point), cy: y(point.value), r: 3 }),
      ] : []))),
      finished.map(({ colour, earlier, points }) => points.length > 0 && svg('path', { class: `series-${colour} ${earlier ? 'earlier' : ''}`, d: path(points) })).reverse(),
      finished.flatMap(({ colour, earlier, points }) => points.filter(isAlone)
        .map((point) => svg('circle', { class: `series-${colour} ${earlier ? 'earlier' : ''}`, cx: this.#middle(point), cy: y(point.value), r: 2.5 }))),
      timeTicks(start, end, margin.left, this.#width, floor + 15));
  }

  /**
   * The point that is nearest to the pointer: first by its step, and then by its height.
   * @param {MouseEvent} event
   */
  #nearest({ clientX, clientY }) {
    const { left, top } = this.element.getBoundingClientRect(), x = clientX - left;
    const { start, end } = this.axis, time = start + ((x - margin.left) / this.#width) * (end - start);
    const value = this.low + ((clientY - top - this.#y(this.low)) / (this.#y(this.high) - this.#y(this.low))) * (this.high - this.low);
    const offTime = (/** @type {Point} */ point) => Math.max(point.start - time, time - point.end, 0);
    const offValue = (/** @type {Point} */ point) => Math.abs(point.value - value);
    return this.points.reduce((best, point) => ((offTime(point) - offTime(best) || offValue(point) - offValue(best)) < 0 ? point : best));
  }

  /** @param {Point} chosen */
  #hover(chosen) {
    const x = this.#middle(chosen);
    fill(this.#tip, h('strong', {}, stamp(chosen.start).slice(5, this.axis.step < 1000 ? 23 : 19), chosen.unfinished && ', part of a step'),
      this.series.map(({ name, colour, earlier, points }) => {
        const point = points.find(({ start }) => start === chosen.start);
        return point && h('div', `series-${colour} ${point === chosen ? 'chosen' : ''}`,
          h('span', earlier ? 'dashes' : 'swatch'), earlier ? `${name} before` : name, h('span', {}, statistic(point.value)));
      }), h('small', {}, 'Click for its lines'));
    styled(this.#rule, { left: `${this.#x(chosen.start)}px`, width: `${this.#x(chosen.end) - this.#x(chosen.start)}px` });
    styled(this.#tip, { left: `${x}px`, translate: x > this.#width / 2 ? 'calc(-100% - 16px)' : '16px' });
    this.#rule.hidden = this.#tip.hidden = false;
  }
}
