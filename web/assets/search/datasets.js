// Chooses the datasets that a search reads. It is hidden while there is no choice.

import { state } from '../app/state.js';
import { fill, h } from '../lib/dom.js';
import { button, menu } from '../lib/widgets.js';

const chosen = () => state.dataset.split(',').filter((name) => name !== '');

export class DatasetPicker {
  /** Those that the reader may read. @type {string[]} */
  #names = [];
  #opener = button('Datasets', () => {}, { class: 'dataset-picker', title: 'Choose the datasets to search' });

  /** @param {(dataset: string) => void} onChoice */
  constructor(onChoice) {
    this.onChoice = onChoice;
    this.element = h('div', { hidden: true }, this.#opener, menu(this.#opener, (close) => this.#menu(close)));
  }

  /** @param {string[]} names */
  offer(names) {
    this.#names = names;
    this.update();
  }

  update() {
    const names = chosen();
    this.element.hidden = this.#names.length < 2 && names.length === 0;
    this.#opener.ariaLabel = names.length === 0 ? 'All datasets' : names.length === 1 ? names[0] : `${names.length} datasets`;
    fill(this.#opener, this.#opener.ariaLabel);
  }

  /** @param {() => void} close */
  #menu(close) {
    const names = chosen();
    const item = (/** @type {string} */ label, /** @type {boolean} */ current, /** @type {string[]} */ next) => h('button', {
      type: 'button', class: 'menu-item', 'aria-pressed': current,
      onclick: () => {
        close();
        this.onChoice(next.join(','));
      },
    }, label);
    return [h('div', {},
      item('All datasets', names.length === 0, []),
      h('p', 'menu-title', 'Add or take away'),
      [...new Set([...this.#names, ...names])].map((name) =>
        item(name, names.includes(name), names.includes(name) ? names.filter((other) => other !== name) : [...names, name].sort())))];
  }
}
