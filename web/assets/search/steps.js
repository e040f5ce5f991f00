// The step, the zone and the earlier range of statistics: what to ask for, and the menus that choose them.

import { go, state } from '../app/state.js';
import { h } from '../lib/dom.js';
import { day, hour, isUTC, parseDuration, resolve, spellBound } from '../lib/time.js';
import { niceStep } from './chart.js';

const autoSteps = 90;

/** The step to ask for, in milliseconds, or 0 for totals. */
export function stepMS() {
  const { start, end } = resolve(state);
  return state.step === '' ? 0 : Math.ceil(parseDuration(state.step)) || niceStep((end - start) / autoSteps);
}

/** The zone of the top bar. A browser that does not know its own has UTC's times. */
const shownZone = () => (isUTC() ? 'UTC' : (new Intl.DateTimeFormat().resolvedOptions().timeZone ?? 'UTC').replace('Etc/Unknown', 'UTC'));

/**
 * The zone to whose days a step is aligned, or '' if that makes no difference or cannot be done.
 * @param {number} step
 */
export function zoneOfStep(step) {
  const fitsDays = step > 0 && step % hour === 0 && (step % day === 0 || day % step === 0);
  return fitsDays ? state.zone || shownZone() : '';
}

/**
 * Spells when a step starts: in its own zone, if that is not the top bar's.
 * @param {string} time
 */
export function spellStepStart(time) {
  const timeZone = state.zone && zoneOfStep(stepMS());
  return timeZone && timeZone !== shownZone() ? new Date(time).toLocaleString('sv', { timeZone, timeZoneName: 'shortOffset' }) : spellBound(time);
}

/**
 * A menu for one part of the state. A link may have given that a value which is not among the choices.
 * @param {string} label
 * @param {'step' | 'compare' | 'zone'} name
 * @param {string[][]} choices each with its value, and its text if that differs
 */
function chooser(label, name, choices) {
  const all = choices.some(([value]) => value === state[name]) ? choices : [...choices, [state[name]]];
  return h('label', 'inline muted', label, h('select', { name, 'data-key': name, onchange: (event) => go({ [name]: event.target.value }) },
    all.map(([value, text = value]) => h('option', { value, selected: value === state[name] }, text))));
}

/** @param {string} usual what is done if no earlier range is chosen */
export const compareMenu = (usual) => chooser('Compare', 'compare', [['', usual], ['1h', 'an hour earlier'], ['1d', 'a day earlier'], ['7d', 'a week earlier']]);

/** @param {number} step */
export const stepMenus = (step) => [
  step > 0 && chooser('Step', 'step', [['auto'], ['10s'], ['1m'], ['5m'], ['1h'], ['1d']]),
  zoneOfStep(step) !== '' && chooser('Days of', 'zone', [['', shownZone()], ...['UTC', ...Intl.supportedValuesOf('timeZone')].map((zone) => [zone])]),
  compareMenu('off'),
];
