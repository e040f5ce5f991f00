// A list of lines that builds only the rows in view, so its cost does not grow with its length.

import { fill, h, styled } from '../lib/dom.js';
import { brief, Highlighter } from '../lib/text.js';
import { iconButton } from '../lib/widgets.js';
import { columns, guessColumns, toggleColumn } from './columns.js';
import { datesFor, gridFor, lineKey, lineRef, parseLineRef, renderRow } from './row.js';

/** @import {Line} from '../lib/types.js' */

/** Rows built beyond each edge, so that fast scrolling shows no blank. */
const overscan = 12;
/** How near its end, in rows, the list asks for more. */
const nearEndRows = 100;
const sampleLines = 200;
/** How many lines the list loads, at most, on its way to a line that it seeks. */
const maxSeekLines = 10_000;

/**
 * @param {Line} a
 * @param {Line} b
 */
const newestFirst = (a, b) => ((a.time === b.time ? lineKey(a) < lineKey(b) : a.time < b.time) ? 1 : -1);

export class LineList {
  /** @type {Line[]} */
  lines = [];
  highlighter = new Highlighter();
  footer = h('div', 'list-footer');
  /** How many lines were added above those in view, since the top was last in sight. */
  unseen = 0;

  #head = h('div', 'row head');
  #rows = h('div', { class: 'rows', role: 'listbox', 'aria-label': 'Lines' });
  /** @type {Map<Line, HTMLElement>} */
  #built = new Map();
  #selected = '';
  /** Where the list stands only because a line is open, the reader having been at the top. @type {number | null} */
  #heldAt = null;
  /** The line to scroll to once it has loaded, as time_id. */
  #sought = '';
  #layout = '';
  #frame = 0;
  /** A hidden element cannot scroll, so the list keeps its place here until it shows again. */
  #lastTop = 0;
  #wasHidden = false;

  /** @param {{onSelect: (line: Line) => void, onNearEnd: () => void, onTopChange: () => void}} handlers */
  constructor(handlers) {
    this.handlers = handlers;
    this.element = h('div', { class: 'list', tabindex: 0, onscroll: () => this.#draw() }, this.#head, this.#rows, this.footer);
    new ResizeObserver(() => this.drawSoon()).observe(this.element);
  }

  get #rowHeight() {
    return parseFloat(getComputedStyle(this.element).getPropertyValue('--row-height')) || 24;
  }

  /** How far the list is scrolled, in pixels. */
  get #top() {
    const hidden = this.element.clientHeight === 0;
    if (!hidden && this.#wasHidden) this.element.scrollTop = this.#lastTop;
    if (!hidden) this.#lastTop = this.element.scrollTop;
    this.#wasHidden = hidden;
    return this.#lastTop;
  }

  set #top(pixels) {
    this.#wasHidden = this.element.clientHeight === 0;
    this.element.scrollTop = this.#lastTop = pixels;
  }

  clear() {
    this.lines = [];
    this.unseen = 0;
    this.#heldAt = null;
    this.#top = 0;
    this.drawSoon();
  }

  /** @param {Line[]} lines */
  append(lines) {
    for (const line of lines) this.lines.push(line);
    this.drawSoon();
  }

  /**
   * Adds lines at the top and keeps at most limit. The rows in view stay put,
   * unless the reader is at the top with no line open.
   * @param {Line[]} lines
   * @param {number} limit
   * @param {number} among how many of the top lines they are sorted in with, newest first
   */
  prepend(lines, limit, among) {
    const top = this.#top;
    const anchored = this.lines.length > 0 && (top > 0 || this.#selected !== '');
    const sorted = lines.concat(this.lines.slice(0, among)).sort(newestFirst);
    this.lines = sorted.concat(this.lines.slice(among)).slice(0, limit);
    if (anchored) {
      this.#resize();
      this.#top = top + lines.length * this.#rowHeight;
      this.#heldAt = top === 0 || top === this.#heldAt ? this.#top : null;
      if (this.#top > 0) this.unseen += lines.length;
    }
    this.drawSoon();
  }

  /** @param {string} id empty for none */
  select(id) {
    this.#selected = id;
    if (id === '' && this.#top === this.#heldAt) this.showTop();
    this.drawSoon();
  }

  /** The first line in sight, as time_id, or '' at the top. */
  get place() {
    const line = this.#top > 0 && this.lines[Math.round(this.#top / this.#rowHeight)];
    return line ? lineRef(line) : '';
  }

  /**
   * Scrolls to a line of the answer that is coming, and loads pages until it is there.
   * @param {string} ref empty for none
   */
  seek(ref) {
    this.#sought = ref;
  }

  #approachSought() {
    if (this.#sought === '' || this.element.matches('.stale') || this.lines.length === 0) return;
    const sought = parseLineRef(this.#sought), { time } = sought;
    const index = this.lines.findIndex((line) => lineKey(line) === lineKey(sought));
    const [first, last] = [this.lines[0].time, this.lines[this.lines.length - 1].time];
    const furtherOn = first < last ? time >= last : time <= last;
    const readerMoved = this.#top > 0;
    if (index < 0 && furtherOn && !readerMoved && this.lines.length < maxSeekLines) return this.handlers.onNearEnd();
    if (index >= 0 && !readerMoved) this.#top = index * this.#rowHeight;
    this.#sought = '';
  }

  showTop() {
    this.#heldAt = null;
    this.#top = 0;
  }

  /**
   * Opens the line that is some rows away from the open one, or else the first in view.
   * @param {number} rows
   */
  step(rows) {
    const { element } = this;
    const height = this.#rowHeight;
    const current = this.lines.findIndex((line) => lineKey(line) === this.#selected);
    const index = current < 0 ? Math.ceil(this.#top / height) : current + rows;
    if (!this.lines[index]) return;
    const room = element.clientHeight - this.#head.offsetHeight - height;
    this.#top = Math.min(Math.max(this.#top, index * height - room), index * height);
    this.handlers.onSelect(this.lines[index]);
  }

  /** Builds every row again, after a change to how rows look. */
  redraw() {
    this.#layout = '';
    this.drawSoon();
  }

  drawSoon() {
    this.#frame ||= requestAnimationFrame(() => {
      this.#frame = 0;
      this.#draw();
    });
  }

  #resize() {
    this.#rows.style.height = `${this.lines.length * this.#rowHeight}px`;
  }

  #layOut() {
    const sample = this.lines.slice(0, sampleLines);
    guessColumns(sample);
    const names = columns();
    styled(this.element, { '--grid': gridFor(names, sample) });
    this.#head.hidden = sample.length === 0;
    if (this.#layout === JSON.stringify(names)) return;
    this.#layout = JSON.stringify(names);
    this.#built.clear();
    fill(this.#rows);
    fill(this.#head, h('span', {}, 'time'), h('span', {}, 'level'),
      names.map((name) => h('span', 'cell', brief(name), iconButton('close', `Remove the column ${brief(name)}`, () => toggleColumn(name)))),
      h('span', {}, 'message'));
  }

  #draw() {
    this.#layOut();
    this.#resize();
    this.#approachSought();
    const height = this.#rowHeight;
    const scrollTop = this.#top, { clientHeight } = this.element;
    if (scrollTop === 0 && this.unseen > 0) {
      this.unseen = 0;
      this.handlers.onTopChange();
    }
    const first = Math.max(Math.floor(scrollTop / height) - overscan, 0);
    const inView = this.lines.slice(first, Math.ceil((scrollTop + clientHeight) / height) + overscan);

    this.element.dataset.dates = datesFor([...this.lines.slice(0, 1), ...inView, ...this.lines.slice(-1)]);

    const stale = this.#built;
    this.#built = new Map();
    /** @type {HTMLElement | undefined} */
    let previous;
    for (const [i, line] of inView.entries()) {
      const row = stale.get(line) ?? this.#build(line);
      stale.delete(line);
      this.#built.set(line, row);
      row.style.top = `${(first + i) * height}px`;
      row.ariaSelected = String(lineKey(line) === this.#selected);
      // Rows stay in document order, so that selected text copies in order.
      if (!row.isConnected) previous ? previous.after(row) : this.#rows.prepend(row);
      previous = row;
    }
    for (const row of stale.values()) row.remove();
    if (clientHeight > 0 && first + inView.length + nearEndRows >= this.lines.length) this.handlers.onNearEnd();
  }

  /** @param {Line} line */
  #build(line) {
    const row = renderRow(line, columns(), this.highlighter);
    row.addEventListener('click', () => getSelection()?.type !== 'Range' && this.handlers.onSelect(line));
    return row;
  }
}
