// Buttons, menus, dialogs and toasts.

import { fill, h, styled, svg } from './dom.js';

/** @typedef {import('./dom.js').Child} Child */

const iconPaths = {
  search: 'M7 2.5a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9zM10.5 10.5 14 14',
  clock: 'M8 2a6 6 0 1 0 0 12A6 6 0 0 0 8 2zM8 4.8V8l2.2 1.5',
  play: 'M4.5 3v10l8-5z',
  pause: 'M5.5 3v10M10.5 3v10',
  plus: 'M8 3.5v9M3.5 8h9',
  minus: 'M3.5 8h9',
  close: 'M4 4l8 8M12 4l-8 8',
  check: 'M3 8.5l3.2 3.2L13 4.5',
  alert: 'M8 2 1.5 13.5h13zM8 6.5v3M8 11.5v.1',
  bell: 'M4 11V7a4 4 0 0 1 8 0v4l1.2 1.2H2.8zM6.8 14h2.4',
  bookmark: 'M4 2.5h8v11l-4-3-4 3z',
  column: 'M2.5 3h11v10h-11zM6.2 3v10M9.8 3v10',
  link: 'M6.5 9.5l3-3M7.5 4.5l1-1a2.8 2.8 0 0 1 4 4l-1 1M8.5 11.5l-1 1a2.8 2.8 0 0 1-4-4l1-1',
  copy: 'M5.5 5.5h8v8h-8zM10.5 3V2.5h-8v8H3',
  download: 'M8 2.5v8M4.5 7.5 8 11l3.5-3.5M3 13.5h10',
  around: 'M2.5 8h11M5.5 4.5 8 2l2.5 2.5M5.5 11.5 8 14l2.5-2.5',
  fanout: 'M2 8h3M5 8l4-4.5h5M5 8h9M5 8l4 4.5h5',
  sort: 'M5 3v10M2.5 10.5 5 13l2.5-2.5M9.5 4h4M9.5 7h3M9.5 10h2',
  left: 'M10 3.5 5.5 8l4.5 4.5',
  right: 'M6 3.5 10.5 8 6 12.5',
  down: 'M4 6.5l4 4 4-4',
  zoomOut: 'M7 2.5a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9zM10.5 10.5 14 14M5 7h4',
  help: 'M8 1.5a6.5 6.5 0 1 0 0 13 6.5 6.5 0 0 0 0-13zM6.2 6.3a1.85 1.85 0 1 1 2.6 1.7c-.5.3-.8.6-.8 1.2M8 11.4v.1',
  theme: 'M13.5 9.5A5.8 5.8 0 0 1 6.5 2.5a5.8 5.8 0 1 0 7 7z',
  widen: 'M2 8h12M4.5 5.5 2 8l2.5 2.5M11.5 5.5 14 8l-2.5 2.5',
  leave: 'M6.5 2.5h-4v11h4M6.5 8H14M11 5l3 3-3 3',
  fields: 'M2.5 4h11M4.5 8h7M6.5 12h3',
};

/** @typedef {keyof typeof iconPaths} IconName */

/** @param {IconName} name */
export function icon(name) {
  return svg('svg', { class: 'icon', viewBox: '0 0 16 16', 'aria-hidden': true }, svg('path', { d: iconPaths[name] }));
}

/**
 * @param {string} label
 * @param {(event: MouseEvent) => unknown} onclick
 * @param {{icon?: IconName, class?: string, title?: string, key?: string}} [options] The key is for keepingFocus.
 */
export function button(label, onclick, options = {}) {
  return h('button', { type: 'button', class: `button ${options.class ?? ''}`, title: options.title, 'aria-label': label, 'data-key': options.key, onclick },
    options.icon && icon(options.icon), h('span', 'label', label));
}

/**
 * @param {IconName} name
 * @param {string} label for the tooltip and screen readers
 * @param {(event: MouseEvent) => unknown} onclick
 */
export function iconButton(name, label, onclick) {
  return h('button', { type: 'button', class: 'icon-button', title: label, 'aria-label': label, onclick }, icon(name));
}

/**
 * Makes a row of buttons, of which one is chosen.
 * @param {string} label
 * @param {[string, string][]} choices each with its value and its text
 * @param {(value: string) => unknown} choose
 */
export function segments(label, choices, choose) {
  const buttons = choices.map(([value, text]) => h('button', { type: 'button', value, onclick: () => choose(value) }, text));
  const element = h('div', { class: 'segments', role: 'group', 'aria-label': label }, buttons);
  return { element, mark: (/** @type {string} */ chosen) => buttons.forEach((each) => (each.ariaPressed = String(each.value === chosen))) };
}

/**
 * Makes a menu that opens below its button, with fresh content each time.
 * @param {HTMLButtonElement} opener
 * @param {(close: () => void) => Child[]} content
 */
export function menu(opener, content) {
  const element = h('div', { class: 'menu', popover: 'auto' });
  opener.popoverTargetElement = element;
  element.addEventListener('beforetoggle', () => {
    if (element.matches(':popover-open')) return;
    const box = opener.getBoundingClientRect();
    fill(element, content(() => element.hidePopover()));
    styled(element, { top: `${box.bottom + 6}px`, '--right': `${innerWidth - box.right}px` });
  });
  return element;
}

/**
 * Keeps a question from being answered by the double click or the held key that raised it.
 * @template {HTMLElement} E
 * @param {E} question
 */
export function deliberate(question) {
  const ignore = (/** @type {Event} */ event) => {
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  for (const name of /** @type {const} */ (['mousedown', 'click'])) {
    question.addEventListener(name, (event) => event.detail > 1 && !(event.target instanceof HTMLInputElement) && ignore(event), { capture: true });
  }
  question.addEventListener('keydown', (event) => event.repeat && event.key === 'Enter' && ignore(event), { capture: true });
  return question;
}

/**
 * Shows a modal dialog, which removes itself when closed.
 * @param {string} title
 * @param {string} className
 * @param {...Child} content
 */
export function dialog(title, className, ...content) {
  /** @type {HTMLDialogElement} */
  const element = h('dialog', { class: className, 'aria-label': title },
    h('header', {}, h('h2', {}, title), iconButton('close', 'Close', () => element.close())),
    h('div', { class: 'dialog-body', tabindex: -1, autofocus: true }, content));
  element.addEventListener('close', () => element.remove());
  // A stray click beside it must not discard what has been typed in a rule.
  let hasWork = false;
  element.addEventListener('input', (event) => (hasWork ||= event.target instanceof Element && event.target.closest('form[data-keeps-work]') !== null));
  element.addEventListener('mousedown', (event) => event.target === element && !hasWork && element.close());
  document.body.append(element);
  element.showModal();
  return element;
}

/**
 * Shows a message at the foot of the window until the caller removes it.
 * @param {...Child} content
 */
export function toast(...content) {
  const element = h('div', { class: 'toast', role: 'status', popover: 'manual' }, content);
  document.body.append(element);
  element.showPopover();
  return element;
}

/**
 * @param {string} text
 * @param {string} what was copied
 */
export async function copy(text, what) {
  try {
    await navigator.clipboard.writeText(text);
    const done = toast(icon('check'), `Copied ${what}`);
    setTimeout(() => done.remove(), 1500);
  } catch {
    // Browsers keep the clipboard from pages that are not served over HTTPS.
    const box = h('textarea', { readonly: true, rows: 6 }, text);
    dialog(`Copy ${what}`, 'narrow', box);
    box.select();
  }
}
