// The range's fields, each with its commonest values among the matching lines.

import { state } from '../app/state.js';
import { ask, Latest, messageOf } from '../lib/api.js';
import { fill, h, keepingFocus, styled } from '../lib/dom.js';
import { compact, counted } from '../lib/format.js';
import { recallPersonal, rememberPersonal } from '../lib/session.js';
import { brief } from '../lib/text.js';
import { button, icon, iconButton } from '../lib/widgets.js';
import { columnButton, filterButtons } from '../lines/actions.js';
import { chooseValue } from './counted.js';
import { countTimeout } from './histogram.js';
import { caveat } from './verdict.js';

/** @import {Range} from '../lib/time.js' */
/** @import {Fields} from '../lib/types.js' */

const fewValues = 5, manyValues = 50, maxNames = 200;
const maxOverviewNames = 1000, maxOverviewFields = 8;
const leading = ['service', 'host', 'level'];

/**
 * Whether a field is like an ID, with few lines to a value. Counting those costs
 * the cluster most and tells least, so they do not stay open for the next search.
 * @param {Fields} fields
 */
const isScattered = ({ values = [], total = 0 }) => values.length === manyValues && values[manyValues - 1].count < total / 10_000 && values[0].count < total / 100;

export class FieldsPanel {
  /** @type {string[]} */
  names = [];

  #filter = h('input', { type: 'search', placeholder: 'Find a field', 'aria-label': 'Find a field', oninput: () => this.redraw() });
  #list = h('div', 'field-list');
  #note = h('p', 'muted');
  #open = new Set(recallPersonal('open-fields', ['service', 'host']));
  #expanded = new Set();
  #shardsMissing = false;
  /** @type {Range} */
  #range = { from: state.from, to: state.to };
  /** By field, its values or why there are none. @type {Map<string, Fields | string>} */
  #values = new Map();
  /** The fields whose values are being counted. */
  #counting = new Set();
  /** Whether the range is this search's. No values are counted before that. */
  #ready = false;
  /** A busy cluster left the lists out of the overview. Asking for them apart would cost it more, so that takes a click. */
  #leftOut = false;
  #request = new Latest();
  #signal = this.#request.next();

  element = h('aside', { class: 'fields', 'aria-label': 'Fields' },
    h('header', {}, this.#filter, iconButton('close', 'Close the fields', () => this.toggle())), this.#list, this.#note);

  constructor() {
    // Values are counted only while they can be seen.
    new ResizeObserver(() => this.#ready && this.#lacksValues() && this.#loadValues()).observe(this.element);
  }

  #lacksValues() {
    return this.element.offsetWidth > 0 && this.names.some((name) => this.#open.has(name) && !this.#values.has(name) && !this.#counting.has(name));
  }

  /** Shows or hides the panel where the window is too narrow to keep it. */
  toggle() {
    this.element.classList.toggle('shown');
  }

  /** Drops values that belong to the last search. */
  reset() {
    this.#signal = this.#request.next();
    for (const [name, reply] of this.#values) {
      if (typeof reply === 'object' && isScattered(reply)) this.#open.delete(name);
    }
    rememberPersonal('open-fields', [...this.#open]);
    this.#values.clear();
    this.#counting.clear();
    this.#ready = false;
    if (this.#leftOut) fill(this.#note);
    this.#leftOut = false;
    this.element.classList.add('stale');
  }

  /**
   * Counts again, and shows the old counts meanwhile.
   * @param {Range} range
   */
  async refresh(range) {
    const signal = this.#signal;
    const shown = [...this.#values].flatMap(([name, reply]) => (this.#open.has(name) && !(typeof reply === 'object' && isScattered(reply)) ? name : []));
    for (const name of this.#values.keys()) if (!this.#open.has(name)) this.#values.delete(name);
    await this.load(range);
    for (const name of shown) if (this.element.offsetWidth > 0 && !signal.aborted) await this.#loadField(name);
  }

  /** What the panel wants of an overview. Values are counted only if they can be seen. */
  wanted() {
    const field = this.element.offsetWidth > 0 ? [...this.#open].filter((name) => name !== '' && name !== 'time').slice(0, maxOverviewFields) : [];
    return { names: maxOverviewNames, field, values: manyValues };
  }

  /**
   * Takes names or values from an overview. What it does not get, load asks for.
   * @param {Fields} fields
   * @param {Range} range
   */
  take(fields, range) {
    this.#range = range;
    if (fields.field) this.#values.set(fields.field, fields);
    else this.#takeNames(fields);
  }

  /** Notes that the overview has no lists. The last search's names stay. */
  leaveOut() {
    const load = () => {
      this.#leftOut = false;
      fill(this.#note);
      this.load(this.#range);
    };
    this.#leftOut = true;
    fill(this.#note, 'The cluster is busy, so the fields were left out. ', button('Load fields', load, { class: 'quiet small' }));
  }

  /** @param {Fields} fields */
  #takeNames({ names = [], truncated, summary }) {
    if (summary.status === 'busy') {
      this.leaveOut();
      return;
    }
    this.#shardsMissing = summary.status === 'partial';
    this.names = [...leading.filter((name) => names.includes(name)), ...names.filter((name) => !leading.includes(name))];
    fill(this.#note, caveat(summary) || (truncated ? 'There are more fields than can be listed.' : names.length === 0 && 'No fields in this time range.'));
  }

  /**
   * @param {Range} range
   * @param {boolean} [hasNames] they came in an overview
   */
  async load(range, hasNames = false) {
    const signal = this.#signal;
    this.#range = range;
    try {
      // Names do not depend on the query, so they are not cut at its newest line.
      if (!hasNames && !this.#leftOut) this.#takeNames(await ask('fields', { from: range.from, to: state.to && range.to }, signal));
    } catch (error) {
      if (signal.aborted) return;
      fill(this.#note, messageOf(error));
    }
    this.#ready = true;
    await this.#loadValues();
  }

  /** Each open field is a count over every shard, so they go one at a time, and only if they can be seen. */
  async #loadValues() {
    const signal = this.#signal;
    const waited = setTimeout(() => this.#settle(signal), 300);
    for (const name of this.#leftOut ? [] : this.names) {
      if (this.#open.has(name) && !this.#values.has(name) && this.element.offsetWidth > 0 && !signal.aborted) await this.#loadField(name);
    }
    clearTimeout(waited);
    this.#settle(signal);
  }

  /** @param {AbortSignal} signal */
  #settle(signal) {
    if (signal.aborted) return;
    this.element.classList.remove('stale');
    this.redraw();
  }

  /** @param {string} field */
  async #loadField(field) {
    if (this.#counting.has(field)) return;
    this.#counting.add(field);
    const signal = this.#signal;
    const params = { field, q: state.q.trim() || '*', ...this.#range, limit: manyValues, timeout: countTimeout(this.#shardsMissing) };
    const reply = await ask('fields', params, signal).catch(messageOf);
    if (signal.aborted) return;
    this.#counting.delete(field);
    this.#values.set(field, reply);
    if (!this.element.matches('.stale')) this.redraw();
  }

  redraw() {
    const wanted = this.#filter.value.trim().toLowerCase();
    const names = this.names.filter((name) => name.toLowerCase().includes(wanted));
    keepingFocus(this.#list, () => fill(this.#list,
      names.slice(0, maxNames).map((name) => this.#field(name)),
      names.length > maxNames && h('p', 'muted', `Type above to find the other ${counted(names.length - maxNames, 'field')}.`)));
  }

  /** @param {string} name */
  #field(name) {
    const open = this.#open.has(name);
    const onclick = () => {
      if (!this.#open.delete(name)) this.#open.add(name);
      rememberPersonal('open-fields', [...this.#open]);
      if (!open && this.#ready && !this.#values.has(name)) this.#loadField(name);
      this.redraw();
    };
    return h('section', {},
      h('div', 'field-name',
        h('button', { type: 'button', 'aria-expanded': open, 'data-key': `field ${name}`, onclick }, icon(open ? 'down' : 'right'), h('span', {}, brief(name))),
        name !== 'level' && columnButton(name)),
      open && this.#topValues(name));
  }

  /** @param {string} name */
  #topValues(name) {
    const reply = this.#values.get(name);
    if (typeof reply !== 'object') return h('p', 'muted', reply ?? (this.#leftOut && !this.#counting.has(name) ? 'Left out: the cluster is busy' : 'Counting…'));
    const { values = [], total = 0, truncated, unlisted_at_most: unlisted = 0, summary } = reply;
    const extent = unlisted > (values.at(-1)?.count ?? 0) ? `Others may have up to ${compact(unlisted)} each.` : `Only the commonest ${values.length}.`;
    const shown = this.#expanded.has(name) ? values : values.slice(0, fewValues);
    const expand = () => {
      this.#expanded.add(name);
      this.redraw();
    };
    const warning = caveat(summary);
    return h('div', 'values',
      shown.map(({ value, quoted, count }) => styled(h('div', 'top-value',
        h('button', { type: 'button', title: `${brief(value)}: ${counted(count, 'line')}`, onclick: () => chooseValue(summary, name, { value, quoted, count }) }, brief(value) || '""'),
        h('span', 'count', compact(count)), h('span', 'tools', filterButtons(name, value, quoted))), { '--share': `${(100 * count) / total}%` })),
      shown.length < values.length ? button('More values', expand, { class: 'quiet small' }) : truncated && h('p', 'muted', extent),
      warning ? h('p', 'caveat', warning) : values.length === 0 && h('p', 'muted', 'No matching line has it.'));
  }
}
