// The panel that shows one line whole.

import { fixedLink, go, link, onShow, state } from '../app/state.js';
import { collect, Latest, messageOf, Refusal } from '../lib/api.js';
import { fill, h, keepingFocus } from '../lib/dom.js';
import { bytes } from '../lib/format.js';
import { levelKind } from '../lib/levels.js';
import { brief, Highlighter, indentJSON, safeJSON, visibleAtLength } from '../lib/text.js';
import { between, exactStamp, minute, resolve, second } from '../lib/time.js';
import { button, copy, iconButton } from '../lib/widgets.js';
import { columnButton, fetchAgain, filterButtons, mention, queryForAll, scopeFields, termFor } from './actions.js';
import { openEvery } from './everywhere.js';
import { isID, linkIDs } from './ids.js';
import { lineRef, parseLineRef } from './row.js';

/** @import {Line} from '../lib/types.js' */
/** @import {Range} from '../lib/time.js' */

/** Longer text waits for a click, since laying out a megabyte takes a moment. */
const eagerLength = 20_000;

/**
 * The fields that tie a line to the others of its request.
 * @param {Line} line
 */
export const traceFields = (line) => Object.keys(line.fields).filter((name) => /^(trace|request)[._]?id$/i.test(name)).sort().reverse();

const following = new Latest();

/**
 * Lists the lines of every dataset that have this line's value of a field, in the order that things happened. The panel closes, so that they can be read whole.
 * @param {Line} line
 * @param {string} name
 * @param {Partial<Range> | null} range null for all time
 */
async function follow(line, name, range) {
  const [signal, from] = [following.next(), state.line];
  try {
    const q = await queryForAll(line, name, termFor(name, line.fields[name], line.quoted?.[name], line.quoted_names?.[name]), signal);
    await fetchAgain(line, signal).catch((error) => {
      if (signal.aborted || error instanceof Refusal && error.status === 403) throw error;
    });
    if (state.line !== from) return;
    if (range) go({ q, dataset: '', first: 'oldest', live: '', line: '', ...range });
    else await openEvery(q, { first: 'oldest' });
  } catch (error) {
    if (!signal.aborted) mention(messageOf(error));
  }
}

/**
 * A range that a line's whole trace should fit in, which a zoomed one may not.
 * @param {Line} line
 */
function traceRange(line) {
  const time = Math.floor(Date.parse(line.time) / minute) * minute;
  return between(time - 15 * minute, time + 15 * minute);
}

/**
 * A tail shows lines of any date, so the link's range is widened if the line lies outside it.
 * @param {Line} line
 */
function linkTo(line) {
  const { start, end } = resolve(onShow.range()), time = Date.parse(line.time);
  return state.live && !(start < time && time < end) ? link({ ...between(Math.min(start, time), Math.max(end, time + second)), live: '' }) : fixedLink();
}

export class Detail {
  element = h('aside', { class: 'detail', 'aria-label': 'Line', hidden: true });
  highlighter = new Highlighter();
  /** @type {Line | null} */
  line = null;
  #request = new Latest();

  /** @param {() => void} retry fetches a link's line again */
  constructor(retry) {
    this.retry = retry;
  }

  /** @param {Line} line */
  open(line) {
    this.line = line;
    go({ line: lineRef(line), around: '' });
  }

  showTrace() {
    const { line } = this, [trace] = line ? traceFields(line) : [];
    if (line && trace) follow(line, trace, traceRange(line));
  }

  lookAround() {
    const { line } = this;
    if (line) go({ around: scopeFields.find((name) => name in line.fields) ?? '*' });
  }

  /** Shows the line that the URL names, and fetches it if it came from a link. */
  async update() {
    const signal = this.#request.next();
    this.element.hidden = state.line === '';
    if (this.line && lineRef(this.line) === state.line) return this.redraw();
    this.line = null;
    if (state.line === '') return;
    this.#showMessage('Fetching the line…');
    const retry = button('Retry', this.retry);
    try {
      const { lines, summary } = await collect('context', { ...parseLineRef(state.line), before: 0, after: 0 }, signal);
      this.line = lines[0] ?? null;
      if (this.line) return this.redraw();
      if (summary.status === 'complete') this.#showMessage('This line is not in any dataset that you may read. It may have passed the retention period.');
      else this.#showMessage(`The line was not found, but the answer is ${summary.status}, so it may exist.`, retry);
    } catch (error) {
      if (!signal.aborted) this.#showMessage(messageOf(error), retry);
    }
  }

  /**
   * @param {string} text
   * @param {HTMLElement} [action]
   */
  #showMessage(text, action) {
    fill(this.element, h('header', {}, h('span', 'time', 'Line'), closeButton()), h('div', 'detail-body', h('p', 'muted', text), action && h('div', {}, action)));
  }

  redraw() {
    const { line } = this;
    if (!line) return;
    const { level } = line.fields;
    const [trace] = traceFields(line);
    keepingFocus(this.element, () => fill(this.element,
      h('header', {},
        level && h('span', `tag level-${levelKind(level)}`, brief(level, 12)), h('span', 'time', exactStamp(line.time)),
        iconButton('widen', 'Make this panel wider or narrower', () => this.element.classList.toggle('wide')), closeButton()),
      h('div', 'detail-body',
        h('div', 'inline wrap',
          button('Lines around', () => this.lookAround(), { icon: 'around', title: 'Lines around this one (c)' }),
          trace && button('Whole trace', () => this.showTrace(), { icon: 'search', title: 'Its lines from 15 minutes either side (w)' }),
          iconButton('link', 'Copy a link to this line', () => copy(linkTo(line), 'a link to this line')),
          iconButton('copy', 'Copy the line as JSON', () => copy(safeJSON(line), 'the line'))),
        this.#text('message', line.message, 'full-message'),
        h('dl', 'field-table', Object.keys(line.fields).sort().map((name) => this.#field(line, name))),
        h('p', 'muted identity', `${line.cluster ? `cluster ${line.cluster} · ` : ''}${line.dataset && line.dataset !== 'default' ? `dataset ${line.dataset} · ` : ''}shard ${line.shard} · ${line.id}`))));
  }

  /**
   * @param {Line} line
   * @param {string} name
   */
  #field(line, name) {
    const value = line.fields[name];
    // The index finds an ID in all time. Any other value, or one that stages may make, would take a scan of everything.
    const inAllTime = isID(value) && !state.q.includes('|');
    return h('div', value.includes('\n') || value.length > 120 ? 'long' : value.length > 28 ? 'own-row' : '',
      h('dt', {}, brief(name)),
      h('dd', {}, this.#text(name, value, 'value')),
      h('dd', 'tools', filterButtons(name, value, line.quoted?.[name], line.quoted_names?.[name]),
        name === 'level' ? h('span', 'icon-button') : columnButton(name),
        iconButton('search', `Every line with this ${brief(name, 40)}, oldest first${inAllTime ? '' : ', in this time range'}`, () => follow(line, name, inAllTime ? null : {}))));
  }

  /**
   * @param {string} field
   * @param {string} text
   * @param {string} className
   */
  #text(field, text, className) {
    const element = h('pre', className);
    const show = (/** @type {string} */ part) => {
      // A stack trace reads best with one frame to a row, so only its first line wraps.
      const end = `${part.trimEnd()}\n`.indexOf('\n');
      const [first, rest] = /^\s*[{[]\s*["{]/.test(part) ? [part, ''] : [part.slice(0, end).trimEnd(), part.slice(end + 1)];
      const marked = this.highlighter.mark(field, visibleAtLength(indentJSON(first)));
      fill(element, field === 'message' ? linkIDs(marked, text) : marked,
        rest && h('span', { class: 'frames', tabindex: 0 }, this.highlighter.mark(field, visibleAtLength(rest))));
    };
    show(text.slice(0, eagerLength));
    if (text.length <= eagerLength) return element;
    const matchesLater = this.highlighter.spans(field, text).some(([, end]) => end > eagerLength);
    const showAll = () => {
      const marksBefore = element.querySelectorAll('mark').length;
      show(text);
      element.querySelectorAll('mark')[marksBefore]?.scrollIntoView({ block: 'center' });
    };
    element.append('\n', button(`Show all (${bytes(text.length)})`, showAll));
    if (matchesLater) element.prepend(button('Show the match further down', showAll), '\n');
    return element;
  }
}

const closeButton = () => iconButton('close', 'Close the line (Esc)', () => go({ line: '', around: '' }));
