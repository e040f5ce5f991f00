// The search box, with its suggestions and the place of a mistake.

import { Latest, pause } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { brief } from '../lib/text.js';
import { icon } from '../lib/widgets.js';
import { suggestAtOnce, suggestValues } from './completion.js';

/** @import {Suggestion} from './completion.js' */

/** How long typing must rest before values are asked of every shard. */
const restMS = 120;

export class QueryBox {
  input = h('input', {
    id: 'query', type: 'text', role: 'combobox', 'aria-label': 'Query', 'aria-controls': 'suggestions', 'aria-autocomplete': 'list',
    placeholder: 'Search logs, for example: level:error 88-4123', enterkeyhint: 'search',
    autocomplete: 'off', autocapitalize: 'off', autocorrect: 'off', spellcheck: 'false',
  });

  /** Lies behind the input with the same text, to underline a mistake. */
  #shadow = h('div', { class: 'shadow', 'aria-hidden': true });
  #mistake = h('p', { class: 'mistake', role: 'alert', hidden: true });
  #menu = h('ul', { id: 'suggestions', class: 'suggestions', role: 'listbox', tabindex: -1, hidden: true });
  /** @type {Suggestion[]} */
  #suggestions = [];
  #active = -1;
  #request = new Latest();

  /**
   * @param {() => string[]} fieldNames
   * @param {() => void} submit
   */
  constructor(fieldNames, submit) {
    this.fieldNames = fieldNames;
    this.submit = submit;
    this.element = h('div', 'query', icon('search'), this.#shadow, this.input, this.#menu, this.#mistake);
    this.input.addEventListener('input', () => {
      this.clearMistake();
      this.#suggest();
    });
    this.input.addEventListener('click', () => this.input.value === '' && this.#suggest());
    this.#menu.addEventListener('mousedown', (event) => event.preventDefault()); // keeps the focus in the input
    this.input.addEventListener('blur', () => this.close());
    this.input.addEventListener('scroll', () => (this.#shadow.scrollLeft = this.input.scrollLeft));
    this.input.addEventListener('keydown', (event) => !event.isComposing && this.#handleKey(event) && event.preventDefault());
    // An input would drop the newlines of a pasted list, and so join its words.
    this.input.addEventListener('paste', (event) => {
      const text = event.clipboardData?.getData('text/plain') ?? '';
      if (!text.includes('\n')) return;
      event.preventDefault();
      this.input.setRangeText(text.trim().replace(/\s*\n\s*/g, ' '), this.input.selectionStart ?? 0, this.input.selectionEnd ?? 0, 'end');
    });
  }

  /**
   * @param {string} message
   * @param {number} byteOffset
   */
  showMistake(message, byteOffset) {
    const { value } = this.input;
    const lead = value.length - value.trimStart().length; // the query was sent trimmed
    const at = lead + new TextDecoder().decode(new TextEncoder().encode(value.trim()).subarray(0, byteOffset)).length;
    const wrong = /^\S*/.exec(value.slice(at))?.[0] ?? '';
    fill(this.#shadow, value.slice(0, at), h('mark', {}, wrong || ' '), value.slice(at + wrong.length));
    fill(this.#mistake, message.replace(/^bad query at column \d+: /, '').replace(/^./, (c) => c.toUpperCase()));
    this.#mistake.hidden = false;
    this.input.ariaInvalid = 'true';
    this.input.focus();
    this.input.setSelectionRange(at, at);
    this.#shadow.scrollLeft = this.input.scrollLeft;
  }

  clearMistake() {
    fill(this.#shadow);
    this.#mistake.hidden = true;
    this.input.ariaInvalid = null;
  }

  close() {
    this.#request.cancel();
    this.#show([]);
  }

  /** @param {KeyboardEvent} event */
  #handleKey({ key, shiftKey }) {
    const count = this.#suggestions.length;
    if (key === 'Enter') {
      if (this.#active < 0) this.submit();
      else this.#take(this.#suggestions[this.#active]);
    } else if (key === 'Tab' && !shiftKey && count > 0 && (this.#active >= 0 || this.#suggestions[0].kind !== 'history')) {
      this.#take(this.#suggestions[Math.max(this.#active, 0)]);
    } else if (key === 'ArrowDown' || key === 'ArrowUp') {
      if (count === 0) this.#suggest();
      else this.#activate((this.#active + 1 + (key === 'ArrowDown' ? 1 : count)) % (count + 1) - 1);
    } else if (key === 'Escape') {
      if (count > 0) this.close();
      else this.input.blur();
    } else {
      return false;
    }
    return true;
  }

  async #suggest() {
    const signal = this.#request.next();
    const caret = this.input.selectionStart ?? 0;
    const [before, after] = [this.input.value.slice(0, caret), this.input.value.slice(caret)];
    const atOnce = suggestAtOnce(before, after, this.fieldNames());
    this.#show(atOnce);
    await pause(restMS, signal);
    // Suggestions are a convenience. If they fail, the search itself says why.
    const values = await suggestValues(before, after, this.fieldNames(), signal).catch(() => []);
    if (!signal.aborted && values.length > 0) this.#show([...values, ...atOnce.slice(0, 3)]);
  }

  /** @param {Suggestion[]} suggestions */
  #show(suggestions) {
    this.#suggestions = suggestions;
    this.#menu.hidden = suggestions.length === 0;
    this.input.ariaExpanded = String(suggestions.length > 0);
    fill(this.#menu, suggestions.map((suggestion, i) => {
      const onmousedown = () => this.#take(suggestion);
      return h('li', { id: `suggestion-${i}`, role: 'option', onmousedown }, h('span', {}, brief(suggestion.label) || '""'), h('small', {}, suggestion.note));
    }));
    this.#activate(-1);
  }

  /** @param {number} index -1 for none, so that Enter searches */
  #activate(index) {
    this.#active = index;
    for (const [i, item] of [...this.#menu.children].entries()) item.ariaSelected = String(i === index);
    this.#menu.children[index]?.scrollIntoView({ block: 'nearest' });
    this.input.setAttribute('aria-activedescendant', index < 0 ? '' : `suggestion-${index}`);
  }

  /** @param {Suggestion} suggestion */
  #take({ kind, before, after }) {
    this.input.value = before + after;
    this.input.setSelectionRange(before.length, before.length);
    this.clearMistake();
    if (kind === 'history') this.submit();
    else if (kind === 'field' || kind === 'stage' && /[ (]$/.test(before)) this.#suggest();
    else this.close();
  }
}
