// Writes pieces of queries. The gateway is the only parser.

/** Most of the 32 KiB that a query may have. */
const maxTermBytes = 30_000;
/** How much of a value a filter has, if the whole cannot fit. */
const startLength = 500;

/** @type {Record<string, string>} */
const escapes = { '\n': '\\n', '\r': '\\r', '\t': '\\t' };

/**
 * Control characters are written as escapes, since the search box would drop or hide them.
 * @param {string} text
 */
function quote(text) {
  const plain = text.replace(/["\\]/g, '\\$&');
  const escaped = plain.replace(/\p{Cc}/gu, (c) => escapes[c] ?? `\\u${c.charCodeAt(0).toString(16).padStart(4, '0')}`);
  return escaped === plain ? `"${plain}"` : `$"${escaped}"`;
}

/** @param {string} text */
const byteLength = (text) => new TextEncoder().encode(text).length;

/**
 * Whether a query has room for a whole value.
 * @param {string} value
 * @param {string} [quoted]
 */
export const fitsInQuery = (value, quoted) => byteLength(quoted ?? quote(value)) <= maxTermBytes;

/** Without quotes, these would read as other tools' syntax. */
const foreignNames = ['_exists_', '_missing_'];

/** @param {string} name */
export const spellName = (name) => (/^[A-Za-z_@][\w.-]*$/.test(name) && !foreignNames.includes(name) ? name : quote(name));

/**
 * The term for lines whose field is exactly value, or has its start if it is too long for a query.
 * A level matches in any letter case, since counts group it so.
 * @param {string} name
 * @param {string} value
 * @param {string} [quoted] the gateway's spelling of a value that is not UTF-8
 * @param {string} [quotedName] its spelling of such a name
 */
export function equals(name, value, quoted, quotedName) {
  // Unquoted, a term with these names or a second colon can read as pasted text.
  const scheme = /^(mailto|urn|jdbc)$/.test(name);
  const field = quotedName ?? (scheme ? quote(name) : spellName(name));
  if (!fitsInQuery(value, quoted)) {
    const [start] = value.slice(0, startLength).split(/[\ufffd\p{Surrogate}]/u);
    return start === '' ? `${field}:*` : `${field}:${quote(start)}*`;
  }
  const operator = name === 'level' && quoted === undefined ? '=' : ':=';
  const bare = operator === '=' ? /^[a-z]+$/i : /^[\w./@-]+$/; // After "=", a bare 30 equals 30.0.
  return `${field}${operator}${quoted ?? (bare.test(value) && !value.includes('..') && !scheme ? value : quote(value))}`;
}

/**
 * The term for lines that mention some text.
 * @param {string} text
 */
export const mentions = (text) => (/^\w[\w.-]*$/.test(text) ? text : quote(text));
