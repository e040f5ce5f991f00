// The searches that the reader's roles have saved: saving, opening, renaming and deleting them.

import { link, onShow, state, typedQuery } from '../app/state.js';
import { ask, messageOf, tell } from '../lib/api.js';
import { fill, h, keepingFocus } from '../lib/dom.js';
import { brief } from '../lib/text.js';
import { describeRange, spellBound } from '../lib/time.js';
import { button, deliberate, dialog } from '../lib/widgets.js';
import { columns } from '../lines/columns.js';
import { stepMS, zoneOfStep } from './steps.js';

/**
 * @typedef {{role?: string, name: string, query?: string, from?: string, to?: string, datasets?: string[], cluster?: string,
 *   step?: string, compare?: string, zone?: string, show?: string, first?: string, sort?: string, columns?: string, auto_step?: boolean,
 *   version?: string, saved_by?: string, saved_at?: string}} SavedSearch
 */

/** @typedef {(view: Partial<import('../app/state.js').State>) => void} Opener */

/** @param {Opener} onOpen */
export const savedButton = (onOpen) => button('Saved', () => new SavedDialog(onOpen), { icon: 'bookmark', class: 'collapses', title: 'Save this search, or open one (s)' });

/** What is in the box, with the view's range, datasets and clusters. */
async function question() {
  if (state.within && !('q' in typedQuery())) throw new Error('A saved search cannot keep the range of this subquery. Use “Copy link”, or save the search that this came from.');
  const query = onShow.query() || '*', { stats } = await ask('parse', { q: query }), step = stats ? stepMS() : 0;
  const isAuto = step > 0 && state.step === 'auto', show = state.live ? '' : state.show;
  const layout = stats ? { step: isAuto ? `${step / 1000}s` : step ? state.step : '', auto_step: isAuto || undefined, compare: state.compare, zone: zoneOfStep(step) }
    : { show, compare: show && state.compare, first: state.first === 'oldest' ? 'oldest' : '', columns: state.columns ? JSON.stringify(columns()) : undefined };
  const sort = !('q' in typedQuery()) && state.sort || undefined;
  return { query, from: state.from, to: state.to, datasets: state.dataset.split(',').filter(Boolean), cluster: state.cluster || undefined, sort, ...layout };
}

/** @param {SavedSearch} search */
const viewOf = ({ query = '', from = '30m', to = '', datasets = [], cluster = '', step = '', auto_step, compare = '', zone = '', show = '', first = 'newest', sort = '', columns = '' }) => ({
  q: query, from, to: to === 'now' ? '' : to, dataset: datasets.join(','), cluster, within: '', counted: '', inexact: '',
  step: auto_step ? 'auto' : step, compare, zone, sort, columns, first, show, live: '', line: '', around: '',
});

class SavedDialog {
  #name = h('input', { name: 'name', required: true, 'aria-label': 'Name', placeholder: 'Name this search, or find one', autocomplete: 'off', oninput: () => this.#draw() });
  #role = h('select', { name: 'role' });
  #sharing = h('label', { class: 'inline muted', hidden: true }, 'Share with', this.#role);
  #problem = h('p', { class: 'problem-text', role: 'alert' });
  #warning = h('p', { class: 'caveat', hidden: true });
  #list = deliberate(h('ul'));
  /** @type {SavedSearch[]} */
  #searches = [];

  /** @param {Opener} onOpen */
  constructor(onOpen) {
    this.onOpen = onOpen;
    const add = () => this.#change(async () => {
      await tell('searches', { ...await question(), role: this.#role.value, name: this.#name.value.trim() });
      this.#name.value = '';
    });
    this.element = dialog('Saved searches', 'saved stack-body', form(add, 'Save', this.#name, this.#sharing), this.#problem, this.#warning, this.#list);
    // The box also finds, so Enter goes to what it has found.
    this.#name.addEventListener('keydown', (event) => {
      const found = event.key === 'Enter' && !event.isComposing && this.#list.querySelector('a');
      if (!found) return;
      event.preventDefault();
      found.focus();
    });
    this.#name.focus();
    this.#load();
  }

  async #load() {
    try {
      /** @type {{searches: SavedSearch[], roles: string[], warning?: string}} */
      const { searches, roles, warning } = await ask('searches', null);
      const chosen = this.#role.value;
      this.#searches = searches;
      fill(this.#role, roles.map((role) => h('option', { selected: role === chosen }, role)));
      this.#sharing.hidden = roles.length < 2;
      fill(this.#warning, `This list may be out of date: ${warning}.`).hidden = !warning;
      this.#draw();
    } catch (error) {
      fill(this.#problem, messageOf(error));
    }
  }

  /**
   * Makes a change, and then shows the list as it is, since a refusal may be due to somebody else's change.
   * @param {() => Promise<unknown>} request
   */
  async #change(request) {
    if (this.element.ariaBusy) return;
    this.element.ariaBusy = 'true';
    fill(this.#problem);
    await request().catch((error) => fill(this.#problem, brief(messageOf(error), 600).replace(/^./, (c) => c.toUpperCase())).scrollIntoView({ block: 'nearest' }));
    await this.#load();
    this.element.ariaBusy = null;
  }

  #draw() {
    const typed = this.#name.value.trim().toLowerCase();
    const found = this.#searches.filter(({ name, query }) => `${name} ${query}`.toLowerCase().includes(typed));
    const none = this.#searches.length > 0 ? 'No saved search has that text.' : 'None yet. A saved search keeps the query, range and datasets, for everybody with your role.';
    keepingFocus(this.#list, () => fill(this.#list, found.map((search) => this.#item(search)), found.length === 0 && h('li', 'muted', none)));
  }

  /** @param {SavedSearch} search */
  #item(search) {
    const { role, name, version } = search, view = viewOf(search);
    const open = (/** @type {MouseEvent} */ event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      this.element.close();
      this.onOpen(view);
    };
    const actions = h('div', 'inline');
    /**
     * A button that asks before it acts, since the search is not the reader's alone.
     * @type {(label: string, prompt: HTMLElement, request: () => Promise<unknown>) => HTMLElement}
     */
    const action = (label, prompt, request) => {
      const key = `${label} ${role}/${name}`;
      return button(label, () => {
        fill(actions, form(() => this.#change(request), label, prompt), button('Cancel', () => this.#draw(), { class: 'quiet', key }));
        /** @type {HTMLElement} */ (actions.querySelector('input, button')).focus();
      }, { class: 'quiet small', key });
    };
    const newName = h('input', { name: 'new-name', required: true, 'aria-label': 'New name', value: name, onfocus: (event) => event.target.select() });
    fill(actions,
      action('Rename', newName, () => tell('searches', { ...search, name: newName.value.trim() })),
      action('Replace', h('span', {}, 'With the search on show?'), async () => tell('searches', { ...await question(), role, name, version })),
      action('Delete', h('span', {}, 'For everybody?'), () => tell('searches/delete', search)));
    const facts = [
      describeRange(view), view.dataset && `in ${view.dataset}`, view.cluster && `on ${view.cluster === '*' ? 'all clusters' : view.cluster}`,
      view.step && (view.step === 'auto' ? 'over time' : `by ${view.step}`), view.compare && `beside ${view.compare} earlier`,
      !this.#sharing.hidden && `for ${role}`, `saved ${search.saved_by ? `by ${search.saved_by}, ` : ''}${spellBound(search.saved_at ?? '')}`,
    ];
    return h('li', {}, h('a', { href: link(view), onclick: open },
      h('strong', {}, brief(name, 100)), h('code', {}, brief(view.q, 300)), h('small', 'muted', facts.filter(Boolean).join(' · '))), actions);
  }
}

/**
 * @param {() => void} submit
 * @param {string} label of its button
 * @param {...HTMLElement} content
 */
function form(submit, label, ...content) {
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    submit();
  };
  return h('form', { class: 'inline', onsubmit }, content, h('button', 'button primary', label));
}
