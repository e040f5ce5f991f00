// Writes pieces of queries. The gateway is the only parser.

/** @param {string} text */
const quote = (text) => `"${text.replace(/["\\]/g, '\\$&')}"`;

/** @param {string} name */
export const spellName = (name) => (/^[A-Za-z_@][\w.-]*$/.test(name) ? name : quote(name));

/**
 * The term for lines whose field is exactly value.
 * @param {string} name
 * @param {string} value
 */
export function equals(name, value) {
  // Unquoted, a term with these names or a second colon can read as pasted text.
  const plain = /^[\w./@-]+$/.test(value) && !/^(mailto|urn|jdbc)$/.test(name);
  return plain ? `${spellName(name)}:=${value}` : `${/^(mailto|urn|jdbc)$/.test(name) ? quote(name) : spellName(name)}:=${quote(value)}`;
}

/**
 * The term for lines that mention some text.
 * @param {string} text
 */
export const mentions = (text) => (/^\w[\w.-]*$/.test(text) ? text : quote(text));

/**
 * Narrows a query by one more term.
 * @param {string} query
 * @param {string} term
 */
export function narrowed(query, term) {
  query = query.trim();
  if (query === '' || query === '*') return term;
  const outsideGroups = query.replace(/"(?:[^"\\]|\\.)*"/g, 'x').replace(/(?<=^|[\s:-])\([^()]*\)/g, ' x ');
  if (/\bOR\b/.test(outsideGroups)) return `(${query}) ${term}`;
  return ` ${query} `.includes(` ${term} `) && !/\bNOT\b|["(]/.test(query) ? query : `${query} ${term}`;
}
