// The strip above the lines: the verdict, and what can be done with the answer.

import { fixedLink, go, state } from '../app/state.js';
import { fill, h } from '../lib/dom.js';
import { grouped } from '../lib/format.js';
import { rangeParams } from '../lib/time.js';
import { button, copy, menu, segments } from '../lib/widgets.js';
import { columns } from '../lines/columns.js';
import { alertButton } from './alert.js';
import { clockWarning, subqueryNote } from './clock.js';
import { discrepancyNotice } from './discrepancy.js';
import { exportLines } from './export.js';
import { pageSize } from './results.js';
import { hintList } from './verdict.js';

/** @import {SearchView, Status} from './view.js' */

const pageSizes = [500, 5000, 100_000];

export class Toolbar {
  #verdict = h('span', { role: 'status' });
  #extent = h('span', 'extent');
  #clock = h('div');
  #banner = h('div');
  #discrepancy = h('div');
  #hints = h('div');
  #views = segments('Show', [['', 'Lines'], ['patterns', 'Patterns']], (show) => go({ show, line: '' }));

  /** @param {SearchView} view */
  constructor(view) {
    this.view = view;
    const quiet = 'quiet collapses';
    this.fanout = button('Fan-out', () => view.showFanout(), { icon: 'fanout', class: quiet, title: 'How each shard answered (f)' });
    this.order = button('Order', () => {}, { icon: 'sort', class: quiet, title: 'Order and page size' });
    this.exporter = button('Export', () => {}, { icon: 'download', class: quiet, title: 'Export every match' });
    this.pause = button('Pause', () => view.tail.togglePause(), { icon: 'pause', class: 'small', title: 'Pause (p)' });
    this.resume = button('Resume', () => view.tail.togglePause(), { icon: 'play', class: 'small primary', title: 'Resume (p)' });
    this.newest = button('Show the newest', () => view.list.showTop(), { class: 'small primary' });
    const share = () => copy(fixedLink(), 'a link to this view');
    this.element = h('div', {}, h('div', 'toolbar',
      this.#views.element, this.#verdict, this.pause, this.resume, this.newest, this.#extent,
      h('div', 'inline tools-end',
        button('Fields', () => view.fields.toggle(), { icon: 'fields', class: `${quiet} fields-toggle`, title: 'Fields' }),
        this.fanout,
        this.order, menu(this.order, orderMenu),
        this.exporter, menu(this.exporter, (close) => this.#exportMenu(close)),
        alertButton(),
        button('Copy link', share, { icon: 'link', class: quiet, title: 'Copy a link, with the time range fixed' }))),
    this.#clock, this.#banner, this.#discrepancy, this.#hints);
  }

  /** @param {Status} status */
  show({ verdict, extent, banner, hints = [], footer }) {
    const { results, tail, list } = this.view;
    const live = state.live !== '';
    replaceIfChanged(this.#verdict, verdict);
    replaceIfChanged(this.#clock, clockWarning(live ? tail.backlogSummary : results.first));
    replaceIfChanged(this.#banner, banner);
    replaceIfChanged(this.#discrepancy, discrepancyNotice(this.view.total));
    replaceIfChanged(this.#hints, hintList([...subqueryNote(), ...hints]));
    replaceIfChanged(list.footer, footer);
    fill(this.#extent, extent);
    this.order.ariaLabel = state.first === 'oldest' ? 'Oldest first' : 'Newest first';
    fill(/** @type {Element} */ (this.order.lastElementChild), this.order.ariaLabel);
    this.fanout.hidden = this.order.hidden = this.exporter.hidden = live || this.view.byPattern;
    this.#views.element.hidden = live;
    this.#views.mark(this.view.byPattern ? 'patterns' : '');
    this.fanout.disabled = this.exporter.disabled = !results.first || results.first.status === 'busy';
    const togglerFocused = document.activeElement === this.pause || document.activeElement === this.resume;
    this.newest.hidden = !live || list.unseen === 0;
    this.pause.hidden = !live || tail.paused || Boolean(tail.error);
    this.resume.hidden = !live || !tail.paused;
    if (togglerFocused) (tail.paused ? this.resume : this.pause).focus();
  }

  /** @param {() => void} close */
  #exportMenu(close) {
    const params = { q: state.q.trim() || '*', ...rangeParams(this.view.searchedRange()), timeout: '1h' };
    return [h('div', {},
      h('p', 'menu-title', 'Every match in the range, oldest first'),
      item('JSON lines', false, close, () => exportLines('jsonl', params, columns())),
      item('CSV', false, close, () => exportLines('csv', params, columns())))];
  }
}

/** @param {() => void} close */
function orderMenu(close) {
  return [h('div', {},
    item('Newest first', state.first !== 'oldest', close, () => go({ first: 'newest' })),
    item('Oldest first', state.first === 'oldest', close, () => go({ first: 'oldest' })),
    h('p', 'menu-title', 'Load at a time'),
    pageSizes.map((size) => item(`${grouped(size)} lines`, size === pageSize(), close, () => go({ size: String(size) }))))];
}

/**
 * @param {string} label
 * @param {boolean} current
 * @param {() => void} close
 * @param {() => unknown} action
 */
function item(label, current, close, action) {
  const onclick = () => {
    close();
    action();
  };
  return h('button', { type: 'button', class: 'menu-item', 'aria-pressed': current, onclick }, label);
}

/**
 * Leaves equal content alone, so that it keeps the focus and a screen reader says it once.
 * @param {Element} parent
 * @param {Node | string | undefined} content
 */
function replaceIfChanged(parent, content) {
  if (!(content instanceof Node && content.isEqualNode(parent.firstChild))) fill(parent, content);
}
