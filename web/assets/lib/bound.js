// Reads what a person typed as one end of a range. The terminal reads the same spellings, in
// internal/display/term/when.go, and both are tested against its testdata/times.json.

import { day, gatewayNow, minute, momentsAt, parseDuration, second, spellOffset, zoneName, zoneOffset } from './time.js';

/** Unix time in seconds, with an optional fraction, or in milli-, micro- or nanoseconds. */
const epochSpelling = /^(\d{10})(?:\.(\d{1,9})|(\d{3}|\d{6}|\d{9}))?$/;

/** A date, a time of day or both, and then perhaps a zone. */
const clockSpelling = /^(?:(\d{4}-\d\d-\d\d)(?:[T ]|$))?(?:(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?)? ?(Z|UTC|[+-]\d\d(?::?\d\d)?)?$/i;

/** Whether some text is a time of day with no date. */
export const lacksDate = (/** @type {string} */ text) => /^\s*\d\d?:/.test(text);

const notATime = 'is not a time or a duration.';

/**
 * @param {number} ms a whole second
 * @param {string} [fraction]
 */
const spell = (ms, fraction) => `${new Date(ms).toISOString().slice(0, 19)}${fraction ? `.${fraction}` : ''}Z`;

/**
 * Reads Z, UTC, +02, +0200 or +02:00 as milliseconds ahead of UTC.
 * @param {string} zone
 */
function offsetOf(zone) {
  const [, sign, hours = '0', minutes = '0'] = /^([+-])(\d\d):?(\d\d)?$/.exec(zone) ?? [];
  if (Number(hours) > 24 || Number(minutes) > 60) throw new Error(notATime);
  return (sign === '-' ? -1 : 1) * (Number(hours) * 60 + Number(minutes)) * minute;
}

/**
 * Chooses the day of a time that has none: the first after a fixed start, or else the latest up to now.
 * @param {string} clock with nine decimals
 * @param {string | undefined} zone
 * @param {string} from
 * @param {number} now
 */
function dateFor(clock, zone, from, now) {
  const fixed = from.includes('T');
  const anchor = fixed ? Date.parse(from) : now;
  if (Number.isNaN(anchor)) throw new Error('needs a date, since the cluster’s time is not known.');
  const shown = anchor + (zone ? offsetOf(zone) : zoneOffset(anchor));
  const fraction = /\.(\d+)/.exec(fixed ? from : new Date(now).toISOString())?.[1] ?? '';
  const later = clock > `${new Date(shown).toISOString().slice(11, 19)}.${fraction.padEnd(9, '0')}`;
  const days = fixed ? Number(!later) : -Number(later);
  return new Date(shown + days * day).toISOString().slice(0, 10);
}

/**
 * A time with no zone is in the chosen one.
 * @param {string} text
 * @param {string} from the start of the range, if this is its end
 * @returns {string} the end as the API takes it, or '' for now
 * @throws {Error} whose message goes on from the end's name, such as "From"
 */
export function parseBound(text, from = '', now = gatewayNow()) {
  text = text.trim();
  if (text === '' || text === 'now') return '';
  const ago = text.replace(/^(now)?-/, '');
  if (parseDuration(ago) >= 0) return ago;
  const epoch = epochSpelling.exec(text);
  if (epoch) return spell(Number(epoch[1]) * second, epoch[2] ?? epoch[3]);

  const [, date, hours, minutes = '00', seconds = '00', fraction, zone] = clockSpelling.exec(text) ?? [];
  if (!date && !hours) throw new Error(notATime);
  const clock = `${(hours ?? '').padStart(2, '0')}:${minutes}:${seconds}`;
  const spelled = `${date ?? dateFor(`${clock}.${(fraction ?? '').padEnd(9, '0')}`, zone, from, now)}T${clock}Z`;
  const written = Date.parse(spelled);
  if (Number.isNaN(written) || spell(written) !== spelled) throw new Error(notATime); // such as 30 February
  // A day starts at its first moment, even where the clocks change at midnight.
  const moments = zone ? [written - offsetOf(zone)] : hours ? momentsAt(written) : [momentsAt(written)[0] ?? written - zoneOffset(written - day)];
  if (moments.length === 0) throw new Error(`does not exist in ${zoneName()}: the clocks skipped that time.`);
  if (moments.length > 1) throw new Error(`came twice in ${zoneName()}. Add ${spellOffset(moments[0])} for the first, or ${spellOffset(moments[1])} for the second.`);
  return spell(moments[0], fraction);
}
