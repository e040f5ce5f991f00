// The search view: it owns the parts, and runs them when the state changes.

import { go, state } from '../app/state.js';
import { ask, Latest, pause, Refusal } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { Highlighter } from '../lib/text.js';
import { parseDuration } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { ContextDialog } from '../lines/context.js';
import { Detail } from '../lines/detail.js';
import { LineList } from '../lines/list.js';
import { parseLineRef } from '../lines/row.js';
import { addToHistory } from './completion.js';
import { showFanout } from './fanout.js';
import { FieldsPanel } from './fields.js';
import { Histogram } from './histogram.js';
import { QueryBox } from './querybox.js';
import { Results } from './results.js';
import { Tail } from './tail.js';
import { TimePicker } from './timepicker.js';
import { Toolbar } from './toolbar.js';
import { badge } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @typedef {{verdict: Node, extent?: string, banner?: Node, footer?: Node | string}} Status What to say around the list. */

const liveChartMS = 5000;

/** The parts of the state that decide the answer. */
const question = () => JSON.stringify([state.q, state.from, state.to, state.first, state.size, state.timeout, state.live]);

export class SearchView {
  /** @type {LineList} */
  list = new LineList({ onSelect: (line) => this.#detail.open(line), onNearEnd: () => this.results.continueIfSound() });
  results = new Results(this.list, () => this.#showStatus());
  /** @type {Tail} */
  tail = new Tail(this.list, () => {
    if (this.tail.shardsMissing) this.#histogram.hurry();
    this.#showStatus();
  });
  fields = new FieldsPanel();
  #histogram = new Histogram(() => this.#showStatus());
  #detail = new Detail(() => this.searchedRange());
  #box = new QueryBox(() => this.fields.names, () => this.#submit());
  #picker = new TimePicker(() => this.searchedRange(), (range) => this.#submit({ ...range, live: range.to ? '' : state.live }));
  #live = button('Live', () => this.#toggleLive(), { icon: 'play', class: 'collapses live-toggle', title: 'Live tail (l)' });
  /** @type {Toolbar} */
  #toolbar = new Toolbar(this);
  /** @type {ContextDialog | null} */
  #context = null;
  #run = new Latest();
  #asked = '';

  element = h('div', 'search',
    h('div', { class: 'search-bar', role: 'search' },
      this.#box.element, this.#picker.element, this.#live, button('Search', () => this.#submit(), { class: 'primary submit' })),
    h('div', 'panes',
      this.fields.element,
      h('div', 'answer', this.#histogram.element, this.#toolbar.element, this.list.element),
      this.#detail.element));

  /** @param {() => void} onPartial */
  constructor(onPartial) {
    this.onPartial = onPartial;
  }

  /** @param {Set<string>} [changed] absent for everything */
  update(changed) {
    if (!changed || this.#asked !== question()) this.#search();
    if (changed?.has('columns')) this.redraw();
    if (!changed || changed.has('line') || changed.has('around') || changed.has('view')) this.#showLine();
  }

  /** Draws everything again, with no new request. */
  redraw() {
    this.#picker.update();
    this.list.redraw();
    this.fields.redraw();
    this.#detail.redraw();
    this.#histogram.chart.redraw();
  }

  /**
   * The absolute range of the answer on show, or else the one asked for.
   * @returns {Range}
   */
  searchedRange() {
    const { from = state.from, to = state.to } = this.results.first ?? {};
    return { from, to };
  }

  showFanout() {
    if (this.results.first) showFanout(this.results.first);
  }

  /**
   * @param {KeyboardEvent} event
   * @returns {boolean} whether the key was the view's
   */
  handleKey({ key, target }) {
    const inList = target === this.list.element || target === document.body;
    /** @type {Record<string, (() => unknown) | false>} */
    const actions = {
      '/': () => this.#box.input.focus(),
      r: () => this.#search(),
      t: () => this.#picker.opener.click(),
      '[': () => this.#picker.move(-0.5, -0.5),
      ']': () => this.#picker.move(0.5, 0.5),
      z: () => this.#picker.move(-0.5, 0.5),
      j: () => this.list.step(1),
      k: () => this.list.step(-1),
      ArrowDown: inList && (() => this.list.step(1)),
      ArrowUp: inList && (() => this.list.step(-1)),
      c: () => this.#detail.lookAround(),
      l: () => this.#toggleLive(),
      p: () => state.live && this.tail.togglePause(),
      f: () => this.showFanout(),
      Escape: () => go({ line: '' }),
    };
    const action = actions[key];
    if (action) action();
    return Boolean(action);
  }

  /**
   * Searches for what is in the box, even if nothing has changed.
   * @param {Partial<import('../app/state.js').State>} [changes]
   */
  #submit(changes = {}) {
    const before = question();
    this.#box.close();
    const q = this.#box.input.value.trim();
    // A new question, as against a narrower one, starts from the newest lines again.
    go({ q, line: '', ...(q.includes(state.q) ? {} : { first: 'newest', timeout: '2' }), ...changes });
    if (question() === before) this.#search();
  }

  #toggleLive() {
    const endsNow = state.to === '' && parseDuration(state.from) > 0;
    this.#submit(state.live ? { live: '' } : { live: '1', from: endsNow ? state.from : '30m', to: '' });
  }

  async #search() {
    const signal = this.#run.next();
    this.#asked = question();
    this.#box.input.value = state.q;
    this.#box.clearMistake();
    this.#picker.update();
    this.#live.ariaPressed = String(state.live !== '');
    this.element.classList.remove('mistaken');
    this.results.stop();
    this.tail.stop();
    this.fields.reset();

    // The lines go first. The field counts wait for them, so as not to compete.
    const answered = state.live ? this.tail.start() : this.results.start();
    const sound = this.#parse(signal);
    this.#histogram.load();
    await answered;
    if (!(await sound) || signal.aborted) return;
    if (this.results.first?.status === 'partial') {
      this.onPartial();
      this.#histogram.hurry();
    }
    this.fields.load();
    while (state.live) {
      await pause(liveChartMS, signal);
      if (signal.aborted) return;
      if (!this.tail.paused && !document.hidden && !this.element.hidden) await this.#histogram.load({ quietly: true, shardsMissing: this.tail.shardsMissing });
    }
  }

  /**
   * Learns what to highlight, or where the query's mistake is.
   * @param {AbortSignal} signal
   * @returns {Promise<boolean>} false if there is a mistake
   */
  async #parse(signal) {
    const q = state.q.trim();
    let highlighter = new Highlighter();
    try {
      highlighter = new Highlighter((await ask('parse', { q }, signal)).terms);
      addToHistory(q);
    } catch (error) {
      if (signal.aborted) return false;
      if (error instanceof Refusal && error.position !== undefined) {
        this.#box.showMistake(error.message, error.position);
        this.element.classList.add('mistaken');
        this.#showStatus();
        return false;
      }
    }
    this.list.highlighter = this.#detail.highlighter = highlighter;
    this.list.redraw();
    this.#detail.redraw();
    return true;
  }

  #showStatus() {
    const again = () => this.#search();
    if (this.element.matches('.mistaken')) this.#toolbar.show({ verdict: badge('bad', 'Not searched', 'the query has a mistake') });
    else this.#toolbar.show(state.live ? this.tail.status(again) : this.results.status(this.#histogram.total, again));
  }

  async #showLine() {
    this.list.select(parseLineRef(state.line).id ?? '');
    await this.#detail.update();
    const { line } = this.#detail;
    if (this.#context && (state.around === '' || this.#context.anchor !== line)) {
      this.#context.element.close();
      this.#context = null;
    }
    if (state.around === '' || !line) return;
    this.#context ??= new ContextDialog(line, this.list.highlighter, (chosen) => {
      go({ around: '' });
      this.#detail.open(chosen);
    });
    this.#context.update();
  }
}
