// Reads and spells times, in the zone that the reader chose.

import { recall, remember } from './stored.js';

/** @typedef {{from: string, to: string}} Range Each end is RFC 3339 or a duration before now; an empty "to" is now. */

export const second = 1000, minute = 60 * second, hour = 60 * minute, day = 24 * hour;

/** Every time that a line can have. */
export const allTime = { from: '1678-01-01T00:00:00Z', to: '2262-01-01T00:00:00Z' };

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

/**
 * The chosen zone's name at some time, such as EDT. With no time, it is a name that holds all year, such as ET.
 * @param {number} [ms]
 */
export function zoneName(ms) {
  if (utc) return 'UTC';
  const format = new Intl.DateTimeFormat('en', { timeZoneName: ms === undefined ? 'shortGeneric' : 'short' });
  return format.formatToParts(ms).find((part) => part.type === 'timeZoneName')?.value ?? 'local';
}

/**
 * The moments at which the chosen zone's clocks show some time: none in the
 * hour that spring skips, and two in the hour that autumn repeats.
 * @param {number} clock that time, read as UTC
 */
export const momentsAt = (clock) => [...new Set([clock - day, clock + day].map(zoneOffset))]
  .map((offset) => clock - offset).filter((ms) => ms + zoneOffset(ms) === clock);

/**
 * Spells the zone's offset at some time, as "-05:00".
 * @param {number} ms
 */
export const spellOffset = (ms) => (zoneOffset(ms) < 0 ? '-' : '+') + new Date(Math.abs(zoneOffset(ms))).toISOString().slice(11, 16);

/** How far the gateway's clock is ahead of this browser's. */
let skew = 0;

export const gatewayNow = () => Date.now() + skew;

/** @param {number} ms from a reply's Date header, which has whole seconds */
export function noteGatewayClock(ms) {
  if (!Number.isNaN(ms)) skew = Math.abs(ms - Date.now()) > 3 * second ? ms + second - Date.now() : 0;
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
export const exactStamp = (time) => `${stamp(Date.parse(time)).slice(0, 19)}${/\.\d+/.exec(time)?.[0] ?? ''} ${zoneName(Date.parse(time))}`;

/** @type {Record<string, [number, string]>} */
const units = { ms: [1, 'millisecond'], s: [second, 'second'], m: [minute, 'minute'], h: [hour, 'hour'], d: [day, 'day'], w: [7 * day, 'week'] };

/**
 * Reads "30m" or "1w2d" as milliseconds, and anything else as NaN.
 * @param {string} text
 */
export function parseDuration(text) {
  if (!/^(?=.)(\d+(\.\d+)?w)?(\d+(\.\d+)?d)?(\d+(\.\d+)?(ms|[smh]))*$/.test(text)) return NaN;
  return [...text.matchAll(/([\d.]+)(ms|[smhdw])/g)].reduce((sum, [, n, unit]) => sum + Number(n) * units[unit][0], 0);
}

/**
 * Spells one end of a range as parseBound reads it, with an offset if the clocks showed that time twice.
 * @param {string} bound
 */
export function spellBound(bound) {
  if (bound === '') return 'now';
  const ms = Date.parse(bound);
  if (parseDuration(bound) >= 0 || Number.isNaN(ms)) return bound;
  return stamp(ms).replace('.000', '') + (momentsAt(ms + zoneOffset(ms)).length > 1 ? ` ${spellOffset(ms)}` : '');
}

/**
 * The range in milliseconds, by the gateway's clock as near as it is known.
 * @param {Range} range
 * @param {number} [now]
 */
export function resolve({ from, to }, now = gatewayNow()) {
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
  const simple = /^(\d+)(ms|[smhdw])$/.exec(from);
  if (simple && to === '') return simple[1] === '1' ? `Last ${units[simple[2]][1]}` : `Last ${simple[1]} ${units[simple[2]][1]}s`;
  const [start, end] = [from, to].map((bound) => spellBound(bound) + (parseDuration(bound) >= 0 ? ' ago' : ''));
  const date = /^\d{4}-\d\d-\d\d /.exec(start)?.[0] ?? '';
  return `${start} – ${end.startsWith(date) ? end.slice(date.length) : end}`;
}
