// What a reader can do with a field or one of its values.

import { go, state } from '../app/state.js';
import { equals, narrowed } from '../lib/filters.js';
import { brief } from '../lib/text.js';
import { iconButton } from '../lib/widgets.js';
import { columns, toggleColumn } from './columns.js';

/**
 * @param {string} name
 * @param {string} value
 * @param {boolean} [exclude]
 */
export function filterBy(name, value, exclude = false) {
  go({ q: narrowed(state.q, (exclude ? '-' : '') + equals(name, value)) });
}

/**
 * @param {string} name
 * @param {string} value
 */
export function filterButtons(name, value) {
  const term = `${brief(name, 40)} ${brief(value, 40)}`;
  return [
    iconButton('plus', `Only ${term}`, () => filterBy(name, value)),
    iconButton('minus', `Exclude ${term}`, () => filterBy(name, value, true)),
  ];
}

/** @param {string} name */
export function columnButton(name) {
  const element = iconButton('column', `Show ${brief(name, 40)} as a column`, () => toggleColumn(name));
  element.ariaPressed = String(columns().includes(name));
  element.dataset.key = `column ${name}`;
  return element;
}
