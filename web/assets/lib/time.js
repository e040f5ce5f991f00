// Reads and spells times, in the zone that the reader chose.

import { recall, remember } from './stored.js';

/** @typedef {{from: string, to: string}} Range Each end is RFC 3339 or a duration before now; an empty "to" is now. */

export const second = 1000, minute = 60 * second, hour = 60 * minute, day = 24 * hour;

let utc = recall('utc', false);

export const isUTC = () => utc;

/** @param {boolean} on */
export function setUTC(on) {
  utc = on;
  remember('utc', on);
}

/**
 * How far the chosen zone is ahead of UTC, in milliseconds.
 * @param {number} ms
 */
export const zoneOffset = (ms) => (utc ? 0 : -new Date(ms).getTimezoneOffset() * minute);

export function zoneName() {
  if (utc) return 'UTC';
  return new Intl.DateTimeFormat('en', { timeZoneName: 'short' }).formatToParts().find((part) => part.type === 'timeZoneName')?.value ?? 'local';
}

/**
 * Spells "2027-01-05 10:00:00.123".
 * @param {number} ms
 */
export const stamp = (ms) => new Date(ms + zoneOffset(ms)).toISOString().slice(0, 23).replace('T', ' ');

/**
 * Spells a line's time with every digit that it has.
 * @param {string} time
 */
export const exactStamp = (time) => `${stamp(Date.parse(time)).slice(0, 19)}${/\.\d+/.exec(time)?.[0] ?? ''} ${zoneName()}`;

/** @type {Record<string, [number, string]>} */
const units = { ms: [1, 'millisecond'], s: [second, 'second'], m: [minute, 'minute'], h: [hour, 'hour'], d: [day, 'day'] };

/**
 * Reads "30m" or "1h30m" as milliseconds, and anything else as NaN.
 * @param {string} text
 */
export function parseDuration(text) {
  if (!/^(\d+(\.\d+)?(ms|[smhd]))+$/.test(text)) return NaN;
  return [...text.matchAll(/([\d.]+)(ms|[smhd])/g)].reduce((sum, [, n, unit]) => sum + Number(n) * units[unit][0], 0);
}

/**
 * Reads what a person typed as one end of a range. A time with no zone is in the chosen one.
 * @param {string} text
 * @returns {string | null}
 */
export function parseBound(text) {
  text = text.trim();
  if (text === '' || text === 'now') return '';
  if (parseDuration(text) >= 0) return text;
  const match = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(?::(\d\d)([.,]\d{1,9})?)?)? ?(Z|UTC|[+-]\d\d:\d\d)?$/.exec(text);
  if (!match) return null;
  const [, date, clock = '00:00', seconds = '00', fraction = '', zone = utc ? 'Z' : ''] = match;
  const ms = Date.parse(`${date}T${clock}:${seconds}${zone.replace('UTC', 'Z')}`);
  if (Number.isNaN(ms) || !new Date(date).toISOString().startsWith(date)) return null; // such as 30 February
  return `${new Date(ms).toISOString().slice(0, 19)}${fraction.replace(',', '.')}Z`;
}

/**
 * Spells one end of a range as parseBound reads it.
 * @param {string} bound
 */
export function spellBound(bound) {
  if (bound === '') return 'now';
  const ms = Date.parse(bound);
  return parseDuration(bound) >= 0 || Number.isNaN(ms) ? bound : stamp(ms).replace('.000', '');
}

/**
 * The range in milliseconds, by this browser's clock. Gateways resolve ranges for themselves.
 * @param {Range} range
 */
export function resolve({ from, to }) {
  const now = Date.now();
  const [start, end] = [from, to || '0s'].map((bound) => (parseDuration(bound) >= 0 ? now - parseDuration(bound) : Date.parse(bound)));
  return { start, end };
}

/**
 * @param {number} start
 * @param {number} end
 * @returns {Range}
 */
export const between = (start, end) => ({ from: new Date(start).toISOString(), to: new Date(end).toISOString() });

/**
 * The range as request parameters.
 * @param {Range} range
 */
export const rangeParams = ({ from, to }) => ({ from, to });

/** @param {Range} range */
export function describeRange({ from, to }) {
  const simple = /^(\d+)(ms|[smhd])$/.exec(from);
  if (simple && to === '') return simple[1] === '1' ? `Last ${units[simple[2]][1]}` : `Last ${simple[1]} ${units[simple[2]][1]}s`;
  const [start, end] = [from, to].map((bound) => spellBound(bound) + (parseDuration(bound) >= 0 ? ' ago' : ''));
  const date = /^\d{4}-\d\d-\d\d /.exec(start)?.[0] ?? '';
  return `${start} – ${end.startsWith(date) ? end.slice(date.length) : end}`;
}
