// The view of the alert rules that the reader's roles own.

import { ask, Latest, messageOf, pause } from '../lib/api.js';
import { fill, h, refill } from '../lib/dom.js';
import { button, deliberate, dialog } from '../lib/widgets.js';
import { ruleEditor } from './editor.js';
import { alertTable, cautions, pairs, stateMark } from './table.js';

/** @import {Alert, Rule} from './table.js' */
/** @import {Hint} from '../lib/types.js' */
/** @typedef {Rule & {in_file: boolean, state: string, alerts: Alert[], error?: string, notify_error?: string, hints?: Hint[]}} Status */
/** @typedef {{rules: Status[], roles: string[], reads?: Record<string, string[]>, warnings?: string[]}} Listing */

const refreshMS = 3000;

/** @type {Rule} */
export const newRule = { name: '', query: '', over: '5m', every: '', for: '0s', role: '' };

export class AlertsView {
  element = h('div', { class: 'alerts', hidden: true });
  #requests = new Latest();
  /** The latest, since a button that looks the same outlasts the listing that it was drawn for. @type {Listing} */
  #listing = { rules: [], roles: [] };

  /** Keeps the list fresh for as long as it is in sight. */
  async watch() {
    const signal = this.#requests.next();
    while (!this.element.hidden && !signal.aborted) {
      try {
        if (!document.hidden) this.#draw(await ask('alerts', null, signal));
      } catch (error) {
        if (!signal.aborted) fill(this.element, cautions([messageOf(error)]));
      }
      await pause(refreshMS, signal);
    }
  }

  /** @param {Listing} listing */
  #draw(listing) {
    const { rules, warnings } = this.#listing = listing;
    refill(this.element,
      h('div', 'inline', h('h2', {}, 'Alert rules'), button('New rule', () => this.#edit(newRule), { icon: 'plus', class: 'primary' })),
      cautions(warnings),
      rules.length === 0 && h('p', 'muted', 'Your roles have no rules yet.'),
      rules.map((rule) => this.#card(rule)));
  }

  /** @param {Status} rule */
  #card(rule) {
    return h('section', 'card stack',
      h('div', 'inline', h('h3', {}, rule.name), stateMark(rule.state),
        rule.in_file ? h('span', 'muted', 'In the settings file')
          : [button('Edit', () => this.#edit(rule), { class: 'small' }), button('Remove', () => this.#remove(rule), { class: 'small' })]),
      h('code', {}, rule.query),
      h('p', 'muted', `Over the last ${rule.over}, every ${rule.every}. Fires ${rule.for === '0s' ? 'at once' : `after ${rule.for}`}. Role: ${rule.role}.${rule.cluster ? ` Clusters: ${rule.cluster}.` : ''}`),
      rule.labels && h('p', 'muted', 'Labels: ', pairs(Object.entries(rule.labels))),
      cautions([rule.error && `The last run failed: ${rule.error}.`, rule.notify_error && `A notice is waiting: ${rule.notify_error}.`], rule.hints),
      alertTable(rule.alerts.filter(({ labels }) => labels.alertname === rule.name)));
  }

  /** @param {Rule} rule */
  #edit(rule) {
    const { roles, reads = {} } = this.#listing, differ = new Set(roles.map((role) => String(reads[role]))).size > 1;
    dialog(rule.name ? 'Edit the rule' : 'New rule', 'stack-body', ruleEditor(rule, roles, () => this.watch(), !rule.name && differ ? reads : undefined));
  }

  /** @param {Rule} rule */
  #remove({ name, role, version }) {
    const failure = h('div', { role: 'alert' });
    const remove = () => ask('alerts/remove', { name, role, version }).then(() => {
      question.close();
      this.watch();
    }, (error) => fill(failure, cautions([messageOf(error)])));
    const question = deliberate(dialog('Remove the rule', 'stack-body narrow',
      h('p', {}, `${name} will stop running for everybody in ${role}, and its alerts will be resolved.`), button('Remove', remove, { class: 'primary' }), failure));
  }
}
