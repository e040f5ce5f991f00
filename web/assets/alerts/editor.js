// The form that makes or changes an alert rule, and shows when it would have fired.

import { ask, Latest, messageOf } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { counted } from '../lib/format.js';
import { parseDuration } from '../lib/time.js';
import { button, segments } from '../lib/widgets.js';
import { hasRemotes } from '../search/clusters.js';
import { alertTable, cautions, toSecond } from './table.js';
import { readTexts, writeTexts } from './texts.js';

/** @import {Alert, Rule} from './table.js' */
/** @import {Hint} from '../lib/types.js' */

/** @type {Record<string, string>} */
const placeholders = { every: 'automatic', cluster: 'this one' };

/**
 * @param {Rule} rule a new one has no name
 * @param {string[]} roles that it may belong to
 * @param {() => void} onSaved
 * @param {Record<string, string[]>} [reads] each role's datasets, if the reader must choose by them
 */
export function ruleEditor(rule, roles, onSaved, reads) {
  const exists = rule.name !== '', previews = new Latest();
  const outcome = h('div', { class: 'stack alert-preview', 'aria-live': 'polite' });
  const failure = h('div', { role: 'alert' });
  let past = '1h';
  const range = segments('How far back to preview', [['1h', '1 hour'], ['6h', '6 hours'], ['1d', '1 day']], (chosen) => {
    past = chosen;
    preview();
  });
  const field = (/** @type {'name' | 'over' | 'every' | 'for' | 'cluster'} */ name, /** @type {string} */ label) => h('label', {}, label,
    h('input', { name, value: rule[name], required: name === 'name' || name === 'over', placeholder: placeholders[name], readonly: name === 'name' && exists, autocomplete: 'off' }));
  const texts = (/** @type {'labels' | 'annotations'} */ name, /** @type {string} */ label, /** @type {string} */ placeholder) => h('label', {}, label,
    h('textarea', { name, rows: 2, placeholder, spellcheck: 'false' }, writeTexts(rule[name])));
  /** @type {HTMLFormElement} */
  const form = h('form', { class: 'stack alert-editor', 'data-keeps-work': true, onsubmit: save, oninput: forgetPreview },
    h('label', {}, 'Query', h('textarea', { name: 'query', rows: 3, required: true, spellcheck: 'false' }, rule.query)),
    h('p', 'muted', 'Each row fires, so end with a threshold, such as ', h('code', {}, '| stats count() as n by service | where n:>100'),
      '. With no stats, any matching line fires. The rule reads every dataset of its role.'),
    h('div', 'alert-fields', field('name', 'Name'),
      h('label', {}, 'Role', h('select', { name: 'role', required: true }, reads && h('option', { value: '' }, 'Choose…'),
        (exists ? [rule.role] : roles).map((role) => h('option', { value: role }, role, reads && `, which reads only ${reads[role].join(', ')}`)))),
      field('over', 'Over the last'), field('every', 'Run every'), field('for', 'Fire after'), (rule.cluster || hasRemotes()) && field('cluster', 'Clusters')),
    h('div', 'alert-fields', texts('labels', 'Labels, one a line', 'severity: page'), texts('annotations', 'Annotations, one a line', 'runbook: https://…')),
    h('div', 'inline', h('span', 'inline', button('Preview', preview), range.element), h('button', 'button primary', 'Save rule')),
    failure, outcome);
  const typed = () => /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(form)));
  const stated = () => ({ ...typed(), labels: readTexts(typed().labels), annotations: readTexts(typed().annotations) });
  range.mark(past);

  function forgetPreview() {
    previews.cancel();
    fill(outcome);
    fill(failure);
  }

  async function preview() {
    const signal = previews.next();
    range.mark(past);
    fill(outcome, h('p', 'muted', 'Running the rule over the past…'));
    try {
      /** @type {{alerts: Alert[], from: string, warnings?: string[], hints?: Hint[]}} */
      const { alerts, from, warnings, hints } = await ask('alerts/preview', { ...stated(), from: past, timeout: '30s' }, signal);
      const fired = alerts.filter((alert) => alert.fired).length;
      fill(outcome, h('strong', {}, `It would ${fired ? `have fired ${counted(fired, 'time')}` : 'not have fired'} since ${toSecond(from)}.`),
        cautions(warnings, hints), alertTable(alerts));
    } catch (error) {
      if (!signal.aborted) fill(outcome, cautions([messageOf(error)]));
    }
  }

  /** @param {SubmitEvent} event */
  async function save(event) {
    event.preventDefault();
    const { name, over, every } = typed();
    if (parseDuration(every) > parseDuration(over)) {
      fill(failure, cautions([`A rule over the last ${over} that runs every ${every} would miss the lines between its runs. Shorten “Run every”, or leave it empty.`]));
      return;
    }
    try {
      await ask('alerts', { ...stated(), name: exists ? name : name.trim(), replace: exists, version: rule.version });
      previews.cancel();
      form.closest('dialog')?.close();
      onSaved();
    } catch (error) {
      fill(failure, cautions([messageOf(error)]));
    }
  }
  return form;
}
