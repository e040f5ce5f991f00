// Lists a rule's alerts: the present ones, or those of a preview.

import { h } from '../lib/dom.js';
import { counted } from '../lib/format.js';
import { safeJSON } from '../lib/text.js';
import { stamp } from '../lib/time.js';

/** @import {Hint} from '../lib/types.js' */
/** @typedef {{name: string, query: string, over: string, every: string, for: string, role: string, cluster?: string, version?: string, labels?: Record<string, string>, annotations?: Record<string, string>}} Rule */
/** @typedef {{state: string, labels: Record<string, string>, values?: Record<string, string>, since: string, fired?: string, resolved?: string, link: string}} Alert */

const maxRows = 100;

/** @param {string} [time] */
export const toSecond = (time) => (time ? stamp(Date.parse(time)).slice(0, 19) : '');

/** @param {string} state */
export const stateMark = (state) => h('span', `inline alert-${state}`, h('span', 'dot'), state);

/** @param {[string, string][]} entries */
export const pairs = (entries) => h('code', {}, entries.map(([name, value]) => `${name}=${/^[\w./:-]+$/.test(value) ? value : safeJSON(value)}`).join(' '));

/** @param {Alert[]} alerts */
export function alertTable(alerts) {
  const ended = alerts.some(({ resolved }) => resolved);
  return alerts.length > 0 && h('table', 'alert-table stacks',
    h('tr', {}, ['State', 'Group', 'Values', 'Since', 'Fired', ...(ended ? ['Resolved'] : []), ''].map((title) => h('th', {}, title))),
    alerts.slice(0, maxRows).map((alert) => h('tr', {},
      h('td', {}, stateMark(alert.state)),
      h('td', {}, pairs(Object.entries(alert.labels).filter(([name]) => name !== 'alertname' && name !== 'role'))),
      h('td', {}, pairs(Object.entries(alert.values ?? {}))),
      [alert.since, alert.fired, ...(ended ? [alert.resolved] : [])].map((time, i) => h('td', { class: 'time', 'data-title': time && ['Since', 'Fired', 'Resolved'][i] }, toSecond(time))),
      h('td', {}, h('a', { href: alert.link, target: '_blank', rel: 'opener' }, 'Lines')))),
    alerts.length > maxRows && h('tr', {}, h('td', { class: 'muted', colspan: 6 }, `and ${counted(alerts.length - maxRows, 'other')}`)));
}

/**
 * @param {(string | undefined)[]} [texts]
 * @param {Hint[]} [hints]
 */
export const cautions = (texts = [], hints = []) => [...texts, ...hints.map(({ message }) => message)].flatMap((text) => (text ? h('p', 'alert-caution', text) : []));
