// The search view: it owns the parts, and runs them when the state changes.

import { go, onShow, placeLeft, state, typedQuery } from '../app/state.js';
import { ask, Latest, pause, Refusal } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { Highlighter } from '../lib/text.js';
import { between, parseDuration, rangeParams, resolve } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { ContextDialog } from '../lines/context.js';
import { Detail } from '../lines/detail.js';
import { LineList } from '../lines/list.js';
import { lineKey, parseLineRef } from '../lines/row.js';
import { ClusterPicker } from './clusters.js';
import { addToHistory } from './completion.js';
import { mayHaveSubquery } from './counted.js';
import { showFanout } from './fanout.js';
import { DatasetPicker } from './datasets.js';
import { FieldsPanel } from './fields.js';
import { Histogram } from './histogram.js';
import { PatternsView } from './patterns.js';
import { QueryBox } from './querybox.js';
import { fixedRange, withoutLinesInFlight } from './range.js';
import { Results } from './results.js';
import { savedButton } from './saved.js';
import { StatsTable, tableShape } from './stats.js';
import { Tail } from './tail.js';
import { TimePicker } from './timepicker.js';
import { Toolbar } from './toolbar.js';
import { badge, lacksShards } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Hint} from '../lib/types.js' */
/** @typedef {{verdict: Node, extent?: string, banner?: Node, hints?: Hint[], footer?: Node | string}} Status What to say around the list. */

const liveChartMS = 5000;
/** A query with more characters gets a row to itself. */
const longQuery = 70;
/** The fields of so many lines are the first to be compared. */
const sampledLines = 100;

/** The parts of the state that decide the answer. */
const question = () => JSON.stringify([state.q, state.dataset, state.cluster, state.from, state.to, state.within, state.counted, state.inexact, state.first, state.size, state.timeout, state.live, state.step, state.compare, state.zone]);

/** @param {string} q */
const oneLine = (q) => q.replace(/[\r\n]/g, ' ');

/** Back, or a link, can change the question under these. */
function closeWhatIsAboutTheAnswer() {
  for (const menu of document.querySelectorAll('.menu:popover-open')) /** @type {HTMLElement} */ (menu).hidePopover();
  for (const dialog of document.querySelectorAll('dialog.fanout, dialog.alert-recipe')) /** @type {HTMLDialogElement} */ (dialog).close();
}

export class SearchView {
  /** @type {LineList} */
  list = new LineList({ onSelect: (line) => this.#detail.open(line), onNearEnd: () => this.results.continueIfSound(), onTopChange: () => this.#showStatus() });
  results = new Results(this.list, () => this.#showStatus());
  /** @type {Tail} */
  tail = new Tail(this.list, () => {
    if (this.tail.shardsMissing) this.#histogram.hurry();
    this.#showStatus();
  });
  fields = new FieldsPanel();
  datasets = new DatasetPicker((dataset) => this.#submit({ dataset }));
  clusters = new ClusterPicker((cluster) => this.#submit({ cluster }));
  #histogram = new Histogram(() => this.#showStatus());
  #patterns = new PatternsView(() => this.#showStatus());
  #table = new StatsTable((message, position) => this.#box.showMistake(message, position));
  #detail = new Detail(() => this.#showLine());
  #box = new QueryBox(() => this.fields.names, () => this.#submit());
  #picker = new TimePicker(() => this.searchedRange(), (range) => this.#submit({ ...range, live: range.to ? '' : state.live }));
  #live = button('Live', () => this.#toggleLive(), { icon: 'play', class: 'collapses live-toggle', title: 'Live tail (l)' });
  #saved = savedButton((view) => this.#submit(view));
  /** @type {Toolbar} */
  #toolbar = new Toolbar(this);
  /** @type {ContextDialog | null} */
  #context = null;
  #run = new Latest();
  #asked = '';
  /** Whether it is not yet known if the answer is lines or a table. */
  #awaitsParser = false;
  /** Whether the search has fixed its range and listed the fields, which the patterns wait for. */
  #settled = false;
  /** The range when the search began, until its summary gives the gateway's own. If none does, it is the relative one. */
  #begun = { from: state.from, to: state.to };

  element = h('div', 'search',
    h('div', { class: 'search-bar', role: 'search' },
      this.#box.element, this.clusters.element, this.datasets.element, this.#picker.element, this.#live, this.#saved, button('Search', () => this.#submit(), { icon: 'search', class: 'primary submit collapses' })),
    h('div', 'panes',
      this.fields.element,
      h('div', 'answer', this.#histogram.element, this.#toolbar.element, this.list.element, this.#patterns.element, this.#table.element),
      this.#detail.element));

  /** @param {() => void} onPartial */
  constructor(onPartial) {
    this.onPartial = onPartial;
    onShow.query = () => this.#typed();
    onShow.range = () => this.searchedRange();
    onShow.place = () => (state.live ? '' : this.list.place);
  }

  /** @param {Set<string>} [changed] absent for everything */
  update(changed) {
    if (!changed || this.#asked !== question()) this.#search(state.live ? '' : placeLeft() || (changed && !changed.has('line') ? '' : state.line));
    else if (changed.has('show')) this.#showPatterns();
    if (changed?.has('columns')) this.redraw();
    if (changed?.has('sort')) this.#table.redraw();
    if (!changed || changed.has('line') || changed.has('around') || changed.has('view')) this.#showLine();
  }

  get byPattern() {
    return state.live === '' && ['patterns', 'changes'].includes(state.show);
  }

  /** How many lines match: undefined while they are being counted, and null if that has failed. */
  get total() {
    const { summary, loading, error } = this.results;
    if (!loading && !error && summary?.status === 'complete' && !summary.next) return this.list.lines.length;
    return this.#histogram.isCounting ? undefined : this.#histogram.total;
  }

  /** Draws everything again, with no new request. */
  redraw() {
    this.#picker.update();
    this.list.redraw();
    this.fields.redraw();
    this.#detail.redraw();
    this.#histogram.chart.redraw();
    this.#table.redraw();
    this.#patterns.redraw();
  }

  /**
   * The absolute range of the answer on show, which the chart, the fields, exports and links all share.
   * @returns {Range}
   */
  searchedRange() {
    if (this.#awaitsParser || this.element.matches('.tabular')) return fixedRange(this.#table.summary) ?? { from: state.from, to: state.to };
    const { first } = this.results;
    const range = state.live ? this.tail.range : fixedRange(first) ?? this.#begun;
    // An end that the reader chose stays. So does one near which the list may lack lines, or a subquery may have found some.
    const lines = this.list.element.matches('.stale') ? [] : this.list.lines;
    const knowsNewest = state.live ? !this.tail.incomplete : first ? first.status === 'complete' && (state.first !== 'oldest' || !first.next) : state.first !== 'oldest' && lines.length > 0;
    if ((state.to !== '' || mayHaveSubquery()) && !state.live || !knowsNewest) return range;
    // In a live tail, a host whose clock is ahead must not stretch the range.
    const end = Date.parse(range.to) + (state.live ? 2000 : 0);
    const times = (state.live ? lines.slice(0, 1000) : [...lines.slice(0, 1), ...lines.slice(-1)]).map((line) => line.time);
    return withoutLinesInFlight(range, times.filter((time) => !first && !state.live || Date.parse(time) <= end).sort().at(-1));
  }

  showFanout() {
    if (this.results.telling) showFanout(this.results.telling.summary, this.results.telling.page);
  }

  /**
   * @param {KeyboardEvent} event
   * @returns {boolean} whether the key was the view's
   */
  handleKey({ key, target }) {
    const inList = !this.byPattern && (target === this.list.element || target === document.body);
    /** @type {Record<string, (() => unknown) | false>} */
    const actions = {
      '/': () => this.#box.input.focus(),
      r: () => this.#again(),
      t: () => this.#picker.opener.click(),
      s: () => this.#saved.click(),
      '[': () => this.#picker.move(-0.5, -0.5),
      ']': () => this.#picker.move(0.5, 0.5),
      z: () => this.#picker.move(-0.5, 0.5),
      g: () => go({ show: this.byPattern ? '' : 'patterns', live: '', line: '' }),
      d: () => go({ show: 'changes', live: '', line: '' }),
      j: !this.byPattern && (() => this.list.step(1)),
      k: !this.byPattern && (() => this.list.step(-1)),
      ArrowDown: inList && (() => this.list.step(1)),
      ArrowUp: inList && (() => this.list.step(-1)),
      c: () => this.#detail.lookAround(),
      w: () => this.#detail.showTrace(),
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
    const q = this.#typed();
    // A new question, as against a narrower one, starts from the newest lines again.
    go({ q, line: '', sort: q === state.q ? state.sort : '', ...(q.includes(state.q) ? {} : { first: 'newest', timeout: '2' }), ...changes });
    if (question() === before) this.#search();
  }

  /** Asks again for the answer, and for a link's line if that has not come. */
  #again() {
    if (go(typedQuery())) return;
    this.#search();
    if (!this.#detail.line) this.#showLine();
  }

  /** Makes the next update ask for everything again. */
  forget() {
    this.#asked = '';
  }

  #typed() {
    // The box cannot hold the newlines that a link's query may have.
    const typed = this.#box.input.value;
    return (typed === oneLine(state.q) ? state.q : typed).trim();
  }

  #toggleLive() {
    const endsNow = state.to === '' && parseDuration(state.from) > 0;
    this.#submit(state.live ? { live: '' } : { live: '1', from: endsNow ? state.from : '30m', to: '' });
  }

  /** @param {string} [place] the line to scroll to, as time_id */
  async #search(place = '') {
    const signal = this.#run.next();
    closeWhatIsAboutTheAnswer();
    this.list.seek(place);
    this.#asked = question();
    this.#box.input.value = oneLine(state.q);
    this.#box.element.classList.toggle('long', state.q.length > longQuery);
    this.#box.clearMistake();
    this.#picker.update();
    this.#live.ariaPressed = String(state.live !== '');
    this.element.classList.remove('mistaken');
    this.results.stop();
    this.tail.stop();
    this.fields.reset();
    this.#histogram.reset();
    this.#table.stop();
    this.#settled = false;
    this.#showPatterns();
    // Only a query that may give a table waits for the parser's word.
    this.#awaitsParser = /\|\s+(?:stats|sort|limit)\s/.test(state.q);
    if (this.#awaitsParser) {
      this.list.clear();
      this.#showStatus();
    }
    const tabular = this.#awaitsParser ? await tableShape(state.q, signal) : null;
    if (signal.aborted) return;
    this.#awaitsParser = false;
    this.element.classList.toggle('tabular', tabular !== null);
    if (tabular) {
      // The box completes the names of fields, which no search has listed.
      await Promise.all([this.#table.load(tabular), this.fields.load(rangeParams(state))]);
      return;
    }
    const { start, end } = resolve(state);
    this.#begun = Number.isNaN(start + end) ? { from: state.from, to: state.to } : between(start, end);

    // One request brings the lines and the counts. Any count that it leaves undone follows, over the range that the lines fixed.
    const step = this.#histogram.stepFor(this.#begun);
    const overview = Number.isNaN(start + end) ? undefined : { step: `${step}ms`, by: 'level', ...this.fields.wanted() };
    const answered = state.live ? this.tail.start() : this.results.start(overview);
    const sound = this.#parse(signal);
    await (state.live ? Promise.race([answered, pause(liveChartMS, signal)]) : answered);
    if (signal.aborted) return;
    this.#begun = { from: state.from, to: state.to }; // No complete answer may rest on the page's own idea of the time.
    const shardsMissing = state.live ? this.tail.shardsMissing : lacksShards(this.results.first);
    const range = this.searchedRange();
    const got = await this.#takeOverview(step, range, shardsMissing);
    if (signal.aborted) return;
    if (!got.histogram) this.#histogram.load(range, { shardsMissing });
    if (!(await sound) || signal.aborted) return;
    if (shardsMissing) this.onPartial();
    const listed = this.fields.load(range, got.names);
    if (!state.live) {
      if (!got.names) await listed;
      if (signal.aborted) return;
      this.#settled = true;
      this.#showPatterns();
    }
    while (state.live) {
      await pause(liveChartMS, signal);
      if (signal.aborted) return;
      if (this.tail.paused || document.hidden || this.element.hidden) continue;
      const latest = this.searchedRange();
      await Promise.all([this.#histogram.load(latest, { quietly: true, shardsMissing: this.tail.shardsMissing }), this.fields.refresh(latest)]);
    }
  }

  #showPatterns() {
    const wasShown = this.element.matches('.by-pattern');
    this.element.classList.toggle('by-pattern', this.byPattern);
    this.#patterns.reset();
    const names = () => this.list.lines.slice(0, sampledLines).flatMap((line) => Object.keys(line.fields).filter((name) => !line.quoted_names?.[name]));
    if (this.byPattern && this.#settled) this.#patterns.load(this.searchedRange(), names, lacksShards(this.results.first));
    if (wasShown && !this.byPattern) this.list.redraw();
    if (wasShown || this.byPattern) this.#showStatus();
  }

  /**
   * Shows the counts that follow an overview's lines, but for those that more time could complete.
   * @param {number} step
   * @param {Range} range
   * @param {boolean} shardsMissing
   */
  async #takeOverview(step, range, shardsMissing) {
    const got = { histogram: false, names: false };
    try {
      for await (const { histogram, fields } of this.results.rest ?? []) {
        if (fields?.summary.status === 'busy') {
          this.fields.leaveOut();
          continue;
        }
        if (!shardsMissing && lacksShards((histogram ?? fields)?.summary ?? null)) continue;
        if (histogram) this.#histogram.show(histogram, step, range);
        if (fields) this.fields.take(fields, range);
        got.histogram ||= Boolean(histogram);
        got.names ||= Boolean(fields?.names);
      }
    } catch {
      // The reply broke off, so the rest is asked for apart.
    }
    return got;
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
    const again = () => this.#again();
    if (this.element.matches('.mistaken')) this.#toolbar.show({ verdict: badge('bad', 'Not searched', 'the query has a mistake') });
    else if (this.#awaitsParser) this.#toolbar.show({ verdict: badge('', 'Searching') });
    else if (this.byPattern) this.#toolbar.show(this.#patterns.status);
    else this.#toolbar.show(state.live ? this.tail.status(again) : this.results.status(this.#histogram.total, again));
  }

  async #showLine() {
    this.list.select(lineKey(parseLineRef(state.line)));
    await this.#detail.update();
    const { line } = this.#detail;
    if (this.#context && (state.around === '' || this.#context.anchor !== line)) {
      this.#context.element.close();
      this.#context = null;
    }
    if (state.around === '' || !line) return;
    this.#context ??= new ContextDialog(line, this.list.highlighter, (chosen) => this.#detail.open(chosen));
    this.#context.update();
  }
}
