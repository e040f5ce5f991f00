// Sorts the many words for a level into the few kinds that have a colour.

/** From the bottom of a histogram's bar to its top. */
export const levelKinds = ['error', 'warn', 'info', 'debug', 'other'];

const kinds = new Map(Object.entries({
  error: ['error', 'fatal', 'panic', 'critical', 'alert', 'emergency'],
  warn: ['warn', 'warning'],
  info: ['info', 'notice'],
  debug: ['debug', 'trace'],
}).flatMap(([kind, words]) => words.map((word) => [word, kind])));

/** @param {string | undefined} level */
export const levelKind = (level) => kinds.get(level?.toLowerCase() ?? '') ?? 'other';
