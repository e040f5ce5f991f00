// Chooses the time range.

import { state } from '../app/state.js';
import { messageOf } from '../lib/api.js';
import { lacksDate, parseBound } from '../lib/bound.js';
import { fill, h } from '../lib/dom.js';
import { between, describeRange, gatewayNow, parseDuration, resolve, spellBound, zoneName } from '../lib/time.js';
import { icon, iconButton, menu } from '../lib/widgets.js';
import { clusterNow } from './clock.js';

/** @import {Range} from '../lib/time.js' */

const presets = ['5m', '15m', '30m', '1h', '3h', '12h', '24h', '3d', '7d', '30d'];

export class TimePicker {
  opener = h('button', { type: 'button', class: 'button range', title: 'Time range (t)' });

  /**
   * @param {() => Range} searchedRange
   * @param {(range: Range) => void} choose
   */
  constructor(searchedRange, choose) {
    this.searchedRange = searchedRange;
    this.choose = choose;
    this.element = h('div', 'time-picker',
      iconButton('left', 'Earlier ([)', () => this.move(-0.5, -0.5)),
      this.opener,
      menu(this.opener, (close) => [this.#presets(close), this.#form(close)]),
      iconButton('right', 'Later (])', () => this.move(0.5, 0.5)),
      iconButton('zoomOut', 'Zoom out (z)', () => this.move(-0.5, 0.5)));
  }

  update() {
    fill(this.opener, icon('clock'), h('span', {}, describeRange(state)), icon('down'));
  }

  /**
   * Moves each end by a share of the range's length. A range that ends now stays relative as it widens.
   * @param {number} startBy
   * @param {number} endBy
   */
  move(startBy, endBy) {
    const { start, end } = resolve(this.searchedRange());
    const span = end - start;
    if (!(span > 0)) return;
    if (state.to !== '' || endBy < 0) this.choose(between(start + span * startBy, end + span * endBy));
    else if (startBy < 0) this.choose({ from: presets.find((from) => parseDuration(from) > span * 1.5) ?? `${Math.ceil(span / 432e5)}d`, to: '' });
  }

  /** @param {() => void} close */
  #presets(close) {
    const focused = state.to === '' && presets.includes(state.from) ? state.from : presets[0];
    return h('div', 'presets', presets.map((from) => {
      const current = state.from === from && state.to === '';
      const onclick = () => {
        close();
        this.choose({ from, to: '' });
      };
      return h('button', { type: 'button', class: 'menu-item', 'aria-pressed': current, autofocus: from === focused, onclick }, describeRange({ from, to: '' }));
    }));
  }

  /** @param {() => void} close */
  #form(close) {
    const inputs = /** @type {const} */ (['from', 'to']).map((name) =>
      h('input', { type: 'text', name, value: spellBound(state[name]), spellcheck: 'false', autocomplete: 'off' }));
    const problem = h('p', { class: 'problem-text', role: 'alert' });
    const onsubmit = async (/** @type {Event} */ event) => {
      event.preventDefault();
      const now = inputs.some((input) => lacksDate(input.value)) ? await clusterNow() : gatewayNow();
      const range = { from: state.from, to: state.to };
      for (const [i, name] of /** @type {const} */ (['from', 'to']).entries()) {
        try {
          // An end that was not edited keeps the digits that the form does not show.
          if (inputs[i].value !== inputs[i].defaultValue) range[name] = parseBound(inputs[i].value, name === 'to' ? range.from : '', now);
        } catch (error) {
          return void fill(problem, `${name === 'from' ? 'From' : 'To'} ${messageOf(error)}`);
        }
      }
      const { from, to } = range;
      if (from === '') return void fill(problem, 'From is not a time or a duration.');
      const { start, end } = resolve({ from, to }, now);
      if (start > end) return void fill(problem, 'From must come before To.');
      if (from === to) return void fill(problem, 'From and To are the same moment, so the range is empty. For a whole day, give the next date as To.');
      close();
      this.choose({ from, to });
    };
    return h('form', { class: 'stack', onsubmit },
      h('label', 'stack tight', 'From', inputs[0]),
      h('label', 'stack tight', 'To', inputs[1]),
      h('p', 'muted', `A time in ${zoneName()}, such as `, h('code', {}, spellBound(new Date().toISOString()).slice(0, 16)), ', or how long ago: ', h('code', {}, '90m'), '.'),
      problem,
      h('button', 'button primary', 'Apply'));
  }
}
