// Spells numbers for people.

const whole = new Intl.NumberFormat('en');
const short = new Intl.NumberFormat('en', { notation: 'compact', maximumFractionDigits: 1 });

/** @param {number} n */
export const grouped = (n) => whole.format(n);

/** @param {number} n */
export const compact = (n) => short.format(n);

/**
 * @param {number} n
 * @param {string} noun
 */
export const counted = (n, noun) => `${grouped(n)} ${noun}${n === 1 ? '' : 's'}`;

/** @param {number | null | undefined} value a function's result */
export const statistic = (value) => value?.toLocaleString('en', Math.abs(value) < 1 ? { maximumSignificantDigits: 4 } : { maximumFractionDigits: 3 }) ?? '';

/** @param {number} ms */
export function elapsed(ms) {
  if (ms >= 1000) return `${(ms / 1000).toFixed(1)} s`;
  return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
}

/** @param {number} n */
export function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 5);
  return `${(n / 1000 ** power).toFixed(power ? 1 : 0)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}`;
}

/**
 * Spells "shard 2", "shards 0–3, 7" or "shards 0–3, 7 and 40 more".
 * @param {number[]} shards
 * @param {number} [maxRuns]
 */
export function shardRanges(shards, maxRuns = Infinity) {
  /** @type {[number, number][]} */
  const runs = [];
  for (const shard of shards.toSorted((a, b) => a - b)) {
    const run = runs.at(-1);
    if (run?.[1] === shard - 1) run[1] = shard;
    else runs.push([shard, shard]);
  }
  const more = runs.splice(maxRuns).reduce((sum, [a, b]) => sum + b - a + 1, 0);
  return `${shards.length === 1 ? 'shard' : 'shards'} ${runs.map(([a, b]) => (a === b ? a : `${a}–${b}`)).join(', ')}${more ? ` and ${more} more` : ''}`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => string} keyOf
 */
export function groupBy(items, keyOf) {
  /** @type {Map<string, T[]>} */
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    groups.get(key)?.push(item) ?? groups.set(key, [item]);
  }
  return groups;
}
