// Draws a count as stacked bars, and turns a drag or a click into a range.

import { fill, h, styled, svg } from '../lib/dom.js';
import { compact, grouped } from '../lib/format.js';
import { levelKind, levelKinds } from '../lib/levels.js';
import { between, day, hour, minute, momentsAt, second, stamp, zoneOffset } from '../lib/time.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Count} from '../lib/types.js' */

const steps = [
  1, 2, 5, 10, 20, 50, 100, 200, 500,
  ...[second, minute].flatMap((unit) => [1, 2, 5, 10, 15, 20, 30].map((n) => n * unit)),
  ...[1, 2, 3, 6, 12].map((n) => n * hour),
];

/**
 * The shortest round interval of at least ms.
 * @param {number} ms
 */
export const niceStep = (ms) => steps.find((step) => step >= ms) ?? (Math.ceil(ms / day) || 1) * day;

const margin = { left: 40, right: 4, top: 6, bottom: 20 };
const tickSpacing = 110, dragThreshold = 5;

/**
 * The labels of an axis of time.
 * @param {number} start
 * @param {number} end
 * @param {number} left
 * @param {number} width
 * @param {number} y
 */
export function timeTicks(start, end, left, width, y) {
  const span = end - start;
  const every = niceStep(span / (width / tickSpacing));
  const offset = zoneOffset(start);
  const [from, to] = every >= day ? [span > 300 * day ? 0 : 5, 10] : [span > day ? 5 : 11, every >= minute ? 16 : every >= second ? 19 : 23];
  // A date stands where its day begins, by the offset of that day. Some zones skip a midnight.
  const momentOf = (/** @type {number} */ clock) => (every < day ? clock - offset : momentsAt(clock)[0] ?? clock - zoneOffset(clock - day));
  const ticks = [];
  for (let clock = Math.ceil((start + offset) / every) * every; momentOf(clock) < end; clock += every) {
    const time = momentOf(clock);
    const x = left + ((time - start) / span) * width;
    if (x < left + width - 24) ticks.push(svg('text', { x, y, 'text-anchor': 'middle' }, stamp(time).slice(from, to)));
  }
  return ticks;
}

/**
 * What the bars of some steps add up to.
 * @param {Count} count
 * @param {number} start
 * @param {number} end
 */
function clickedIn({ buckets, truncated, summary }, start, end) {
  const covered = buckets.filter(({ time = '' }) => Date.parse(time) >= start && Date.parse(time) < end);
  return { count: covered.reduce((sum, { count }) => sum + count, 0), summary, caveat: truncated ? 'The chart had only the largest levels, so these include lines that it left out.' : '' };
}

export class Chart {
  #plot = svg('svg', { 'aria-hidden': true });
  #band = h('div', { class: 'band', hidden: true });
  #tip = h('div', { class: 'tip', hidden: true });
  element = h('div', 'chart', this.#plot, this.#band, this.#tip);

  /** By the start of a step, its count for each kind of level. @type {Map<number, number[]>} */
  #bars = new Map();
  #start = 0;
  #end = 0;
  #step = 1;
  /** The ends of the range, with every digit. */
  #range = { from: '', to: '' };
  /** @type {Count | null} */
  #count = null;
  /** Where the pointer went down. @type {number | null} */
  #dragFrom = null;

  /** @param {(clicked: import('./counted.js').Clicked, part: Range, whole: Range) => void} onZoom */
  constructor(onZoom) {
    const { element } = this;
    new ResizeObserver(() => this.redraw()).observe(element);
    element.addEventListener('pointerdown', (event) => {
      if (event.button !== 0 || this.#inert) return;
      this.#dragFrom = this.#pointerX(event);
      element.setPointerCapture(event.pointerId);
    });
    element.addEventListener('pointermove', (event) => this.#hover(this.#pointerX(event)));
    element.addEventListener('pointerup', (event) => {
      const [start, end] = this.#selection(this.#pointerX(event));
      if (this.#dragFrom !== null && start < end && this.#count) onZoom(clickedIn(this.#count, start, end), this.#clip(start, end), this.#range);
      this.leave();
    });
    for (const name of ['pointerleave', 'pointercancel']) element.addEventListener(name, () => this.leave());
  }

  /**
   * @param {Count | null} count
   * @param {number} step in milliseconds
   */
  show(count, step) {
    this.#step = step;
    this.#count = count;
    this.#range = { from: count?.summary.from ?? '', to: count?.summary.to ?? '' };
    this.#start = Date.parse(this.#range.from);
    this.#end = Date.parse(this.#range.to);
    this.#bars = new Map();
    for (const bucket of count?.buckets ?? []) {
      const time = Date.parse(bucket.time ?? '');
      const bar = this.#bars.get(time) ?? levelKinds.map(() => 0);
      bar[levelKinds.indexOf(levelKind(bucket.value))] += bucket.count;
      this.#bars.set(time, bar);
    }
    this.redraw();
  }

  /** Whether it has no bars, or only those of an earlier search. */
  get #inert() {
    return this.#bars.size === 0 || this.element.closest('.stale') !== null;
  }

  get #width() {
    return this.element.clientWidth - margin.left - margin.right;
  }

  /** @param {number} time */
  #x(time) {
    return margin.left + Math.min(Math.max((time - this.#start) / (this.#end - this.#start), 0), 1) * this.#width;
  }

  /** @param {PointerEvent} event */
  #pointerX(event) {
    return Math.min(Math.max(event.clientX - this.element.getBoundingClientRect().left, margin.left), margin.left + this.#width - 0.01);
  }

  redraw() {
    if (!(this.#end > this.#start) || this.#width <= 0) return void fill(this.#plot);
    const floor = this.element.clientHeight - margin.bottom;
    const tallest = Math.max(...[...this.#bars.values()].map((bar) => bar.reduce((a, b) => a + b)), 1);
    const unit = 2 * 10 ** Math.max(Math.floor(Math.log10(tallest / 3)), 0);
    const top = Math.ceil(tallest / unit) * unit;
    const scale = (floor - margin.top) / top;
    fill(this.#plot,
      [0, top / 2, top].flatMap((n) => [
        svg('line', { x1: margin.left, x2: margin.left + this.#width, y1: floor - n * scale + 0.5, y2: floor - n * scale + 0.5 }),
        svg('text', { x: margin.left - 6, y: floor - n * scale + 4, 'text-anchor': 'end' }, compact(n)),
      ]),
      [...this.#bars].flatMap(([time, bar]) => {
        const x = this.#x(time), width = Math.max(this.#x(time + this.#step) - x - 1.5, 1);
        let y = floor;
        return bar.map((count, kind) => {
          const height = count && Math.max(count * scale, 1.5); // one error among millions still shows
          y -= height;
          return count > 0 && svg('rect', { class: `level-${levelKinds[kind]}`, x, y, width, height });
        });
      }),
      timeTicks(this.#start, this.#end, margin.left, this.#width, floor + 15));
  }

  /**
   * The steps that a drag to x covers, or the one under x.
   * @param {number} x
   */
  #selection(x) {
    const from = this.#dragFrom !== null && Math.abs(x - this.#dragFrom) > dragThreshold ? this.#dragFrom : x;
    const [first, last] = [Math.min(from, x), Math.max(from, x)]
      .map((at) => Math.floor((this.#start + ((at - margin.left) / this.#width) * (this.#end - this.#start)) / this.#step) * this.#step);
    return [first, last + this.#step];
  }

  /**
   * The part of some steps that was counted. Those at the edges reach outside the range.
   * @param {number} start
   * @param {number} end
   * @returns {Range}
   */
  #clip(start, end) {
    const { from, to } = between(start, end);
    return { from: start <= this.#start ? this.#range.from : from, to: end > this.#end ? this.#range.to : to };
  }

  /** @param {number} x */
  #hover(x) {
    if (this.#inert) return;
    const [start, end] = this.#selection(x);
    const covered = [...this.#bars].filter(([time]) => time >= start && time < end);
    const length = this.#step < second ? 23 : 19;
    fill(this.#tip, h('strong', {}, `${stamp(Math.max(start, this.#start)).slice(5, length)} – ${stamp(Math.min(end, this.#end)).slice(end - start < day ? 11 : 5, length)}`),
      levelKinds.map((kind, i) => {
        const count = covered.reduce((sum, [, bar]) => sum + bar[i], 0);
        return count > 0 && h('div', `level-${kind}`, h('span', 'swatch'), kind, h('span', {}, grouped(count)));
      }));
    styled(this.#band, { left: `${this.#x(start)}px`, width: `${this.#x(end) - this.#x(start)}px` });
    styled(this.#tip, { left: `${x}px`, translate: x > this.#width / 2 ? 'calc(-100% - 16px)' : '16px' });
    this.#band.hidden = this.#tip.hidden = false;
  }

  /** Ends any hover or drag. */
  leave() {
    this.#dragFrom = null;
    this.#band.hidden = this.#tip.hidden = true;
  }
}
