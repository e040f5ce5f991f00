// The lines around one line, whatever the query was.

import { go, state } from '../app/state.js';
import { collect, Latest, messageOf } from '../lib/api.js';
import { fill, h, keepingFocus, styled } from '../lib/dom.js';
import { equals } from '../lib/filters.js';
import { brief } from '../lib/text.js';
import { button, dialog } from '../lib/widgets.js';
import { missingList, verdictOf } from '../search/verdict.js';
import { fetchAgain, queryForAll, scopeFields } from './actions.js';
import { usualColumns } from './columns.js';
import { traceFields } from './detail.js';
import { datesFor, gridFor, lineKey, renderRow } from './row.js';

/** @import {Line} from '../lib/types.js' */
/** @import {Highlighter} from '../lib/text.js' */

const firstLines = 25, moreLines = 100, maxLines = 1000;

/**
 * Puts a line in its place among others, if its own shard did not give it.
 * @param {Line[]} lines in order
 * @param {Line} line
 */
function withLine(lines, line) {
  if (lines.some((other) => lineKey(other) === lineKey(line))) return lines;
  const before = lines.filter(({ time, id }) => time < line.time || (time === line.time && id < line.id));
  return lines.toSpliced(before.length, 0, line);
}

export class ContextDialog {
  #scopes = h('div', { class: 'segments', role: 'group', 'aria-label': 'Which lines' });
  #verdict = h('div', 'context-verdict');
  #list = h('div', { class: 'list', role: 'listbox', 'aria-label': 'Lines around', tabindex: 0 });
  #request = new Latest();
  #wanted = { before: firstLines, after: firstLines };
  /** @type {{line: Line, row: HTMLElement}[]} */
  #shown = [];
  /** The index of the line that Enter opens. */
  #active = -1;

  /**
   * @param {Line} anchor
   * @param {Highlighter} highlighter
   * @param {(line: Line) => void} onSelect
   */
  constructor(anchor, highlighter, onSelect) {
    this.anchor = anchor;
    this.highlighter = highlighter;
    this.onSelect = onSelect;
    this.element = dialog('Lines around', 'context', h('div', 'inline wrap context-bar', this.#scopes, this.#verdict), this.#list);
    this.element.addEventListener('close', () => {
      this.#request.cancel();
      go({ around: '' });
    });
    this.element.addEventListener('keydown', (event) => this.#handleKey(event) && event.preventDefault());
    this.#list.focus();
  }

  /** @param {KeyboardEvent} event */
  #handleKey({ key, target, ctrlKey, metaKey, altKey }) {
    if (this.#shown.length === 0 || ctrlKey || metaKey || altKey || key === 'Enter' && target !== this.#list) return false;
    if (key === 'Enter') this.onSelect(this.#shown[this.#active].line);
    else if (key === 'ArrowDown' || key === 'j') this.#activate(this.#active + 1)?.scrollIntoView({ block: 'nearest' });
    else if (key === 'ArrowUp' || key === 'k') this.#activate(this.#active - 1)?.scrollIntoView({ block: 'nearest' });
    else return false;
    this.#list.focus({ preventScroll: true });
    return true;
  }

  /**
   * @param {number} index
   * @returns {HTMLElement | undefined} its row, if there is one
   */
  #activate(index) {
    const row = this.#shown[index]?.row;
    if (!row) return undefined;
    this.#shown[this.#active]?.row.removeAttribute('id');
    this.#active = index;
    row.id = 'active-line';
    this.#list.setAttribute('aria-activedescendant', row.id);
    return row;
  }

  /** Follows the scope in the URL. */
  update() {
    const { fields } = this.anchor;
    keepingFocus(this.#scopes, () => fill(this.#scopes, [...scopeFields.filter((name) => name in fields), ...traceFields(this.anchor), '*'].map((name) =>
      h('button', { type: 'button', 'data-key': name, 'aria-pressed': name === state.around, onclick: () => go({ around: name }) },
        name === '*' ? 'All lines' : [h('span', 'muted', `${name} `), brief(fields[name], 24)]))));
    this.#wanted = { before: firstLines, after: firstLines };
    this.#shown = [];
    fill(this.#list); // the last scope's lines must not stand under this one's label
    this.#load();
  }

  /** @param {'before' | 'after'} [grown] the side that was just extended */
  async #load(grown) {
    const { anchor } = this;
    const signal = this.#request.next();
    const name = state.around;
    fill(this.#verdict, h('span', 'verdict', h('span', 'spinner'), 'Searching'));
    try {
      const q = name in anchor.fields ? await queryForAll(anchor, name, equals(name, anchor.fields[name], anchor.quoted?.[name]), signal) : '*';
      // A trace may cross clusters, but a host or a service of the same name elsewhere is another one.
      const cluster = traceFields(anchor).includes(name) ? [state.cluster, anchor.cluster].filter(Boolean).join(',') : anchor.cluster;
      const { lines, summary } = await collect('context', { id: anchor.id, time: anchor.time, cluster, q, ...this.#wanted, timeout: '5s' }, signal);
      const whole = summary.status === 'complete';
      // An answer leaves out the datasets that the reader has lost, and the line's may be one.
      const again = !whole || lines.some((line) => lineKey(line) === lineKey(anchor)) ? null : await fetchAgain(anchor, signal);
      const isGone = again?.summary.status === 'complete' && again.lines.length === 0;
      fill(this.#verdict, verdictOf(summary), isGone && h('span', 'caveat', 'The line itself is no longer stored.'), !whole && button('Retry', () => this.#load(grown)),
        summary.status === 'partial' && missingList(summary.missing));
      this.#show(withLine(lines, anchor), whole, grown);
    } catch (error) {
      if (!signal.aborted) fill(this.#verdict, h('span', 'problem-text', messageOf(error)), button('Retry', () => this.#load(grown)));
    }
  }

  /**
   * @param {Line[]} lines
   * @param {boolean} whole
   * @param {'before' | 'after'} [grown]
   */
  #show(lines, whole, grown) {
    const list = this.#list;
    const columns = usualColumns(lines);
    const at = lines.findIndex((line) => lineKey(line) === lineKey(this.anchor));
    const rows = lines.map((line, i) => {
      const row = renderRow(line, columns, this.highlighter);
      row.ariaSelected = String(i === at);
      row.addEventListener('click', () => getSelection()?.type !== 'Range' && this.onSelect(line));
      return row;
    });
    const { scrollTop, scrollHeight } = list;
    styled(list, { '--grid': gridFor(columns, lines) });
    list.dataset.dates = datesFor(lines);
    const active = lineKey(this.#shown[this.#active]?.line ?? this.anchor);
    this.#shown = lines.map((line, i) => ({ line, row: rows[i] }));
    this.#activate(Math.max(lines.findIndex((line) => lineKey(line) === active), 0));
    const hadFocus = list.contains(document.activeElement);
    keepingFocus(list, () => fill(list,
      this.#edge('before', whole && at < this.#wanted.before), rows, this.#edge('after', whole && lines.length - 1 - at < this.#wanted.after)));
    if (hadFocus && !list.contains(document.activeElement)) list.focus({ preventScroll: true }); // The button has gone.
    if (grown) list.scrollTop = scrollTop + (grown === 'before' ? list.scrollHeight - scrollHeight : 0);
    else rows[at]?.scrollIntoView({ block: 'center' });
  }

  /**
   * @param {'before' | 'after'} side
   * @param {boolean} exhausted
   */
  #edge(side, exhausted) {
    const word = side === 'before' ? 'earlier' : 'later';
    const more = () => {
      this.#wanted[side] = Math.min(this.#wanted[side] + moreLines, maxLines);
      this.#load(side);
    };
    return h('div', 'list-footer', exhausted ? `No ${word} lines within an hour`
      : this.#wanted[side] === maxLines ? `For ${word} lines, use a search` : button(`Show ${word} lines`, more, { key: side }));
  }
}
