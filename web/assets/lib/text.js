// Shows log text, which is hostile, and marks what the query asked for.

import { h } from './dom.js';

/** @import {Term} from './types.js' */

export const colourCode = /\x1b\[[0-?]*m/g;
const unsafe = /[\0-\x08\x0b-\x1f\x7f-\x9f\u2028\u2029\p{Bidi_Control}]/gu;

/**
 * Drops colour codes, and spells out the characters that would hide or reorder
 * text. It keeps tabs and newlines.
 * @param {string} text
 */
export function visible(text) {
  return text.replaceAll('\r\n', '\n').replace(colourCode, '').replace(unsafe, spellOut);
}

/** @param {string} c one UTF-16 unit */
function spellOut(c) {
  const code = c.charCodeAt(0);
  if (c === '\r') return '\\r';
  return code < 0x80 ? `\\x${code.toString(16).padStart(2, '0')}` : `\\u${code.toString(16).padStart(4, '0')}`;
}

/** More marks on one letter than any language has. Thousands take a browser minutes to lay out. */
const pileOfMarks = /([\p{M}\p{Grapheme_Extend}\p{Emoji_Modifier}\u200d]{30})([\p{M}\p{Grapheme_Extend}\p{Emoji_Modifier}\u200d]+)/gu;

/**
 * Like visible, for text of any length that is to be laid out.
 * @param {string} text
 */
export const visibleAtLength = (text) => visible(text).replace(pileOfMarks, (_, kept, rest) => kept + rest.replace(/[^]/g, spellOut));

/**
 * Escapes the same characters in JSON text, which keeps its meaning.
 * @param {unknown} value
 */
export const safeJSON = (value) => JSON.stringify(value).replace(unsafe, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, '0')}`);

/**
 * A short mark that tells one text from another, by FNV-1a.
 * @param {string} text
 */
export function digest(text) {
  let hash = 0x811c9dc5;
  for (let i = 0; i < text.length; i++) hash = Math.imul(hash ^ text.charCodeAt(i), 0x01000193) >>> 0;
  return hash.toString(36);
}

/**
 * The start of some text, fit for one line.
 * @param {string} text
 * @param {number} length
 */
export const brief = (text, length = 200) => visible(text.slice(0, length)).replaceAll('\n', '\\n') + (text.length > length ? '…' : '');

// Letters and digits join into words, apart from those that are each a word alone.
const alone = ['Han', 'Hiragana', 'Katakana', 'Bopomofo', 'Hangul', 'Yi', 'Tangut', 'Nushu', 'Thai', 'Lao', 'Khmer', 'Myanmar', 'Tibetan',
  'Tai_Le', 'New_Tai_Lue', 'Tai_Tham', 'Tai_Viet', 'Ahom', 'Balinese', 'Javanese', 'Buginese'].map((script) => `\\p{sc=${script}}`).join('');
const joining = String.raw`(?![${alone}ーｰﾞﾟ〆〱-〵〼\ufe00-\ufe0f])[\p{L}\p{M}\p{Nd}]`;
const boundary = `(?:(?<!${joining})|(?!${joining}))`;
/** A word may also start after a written-out escape, such as %2F. */
const wordStart = String.raw`(?:${boundary}|(?<=%[\da-fA-F]{2}|#[0-7]{3}|\\[ntr]))`;

// A browser's expressions backtrack where RE2's do not, so a link could freeze
// the page. Only those with few choices are tried, and only on short text.
const maxExpressionText = 300;
const maxMarks = 500;

/** @param {string} pattern */
function isTame(pattern) {
  const syntax = pattern.replace(/\\.|\[[^\]]*\]|\{\d+\}(?<!\)\{\d+\})/g, 'x');
  const count = (/** @type {RegExp} */ operators) => syntax.match(operators)?.length ?? 0;
  return !/\)[*+{]/.test(syntax) && count(/[*+{]/g) <= 2 && count(/[*+{?|]/g) <= 4;
}

export class Highlighter {
  /** @type {{field?: string, regexp: RegExp, reach?: number}[]} */
  #terms = [];

  /** @param {Term[]} terms */
  constructor(terms = []) {
    for (const term of terms) {
      if (term.expression && !isTame(term.pattern)) continue;
      // The boundaries need the "u" flag, under which many of RE2's escapes are mistakes.
      const source = term.expression ? term.pattern : `${term.word_start ? wordStart : ''}(?:${term.pattern})${term.word_end ? boundary : ''}`;
      try {
        const regexp = new RegExp(source, `g${term.expression ? '' : 'u'}${term.ignore_case ? 'i' : ''}`);
        this.#terms.push({ field: term.field, regexp, reach: term.expression ? maxExpressionText : undefined });
      } catch {
        // RE2 syntax that JavaScript lacks: the lines still match, unmarked.
      }
    }
  }

  /**
   * @param {string} field
   * @param {string} text
   * @returns {[number, number][]} in order of their starts
   */
  spans(field, text) {
    /** @type {[number, number][]} */
    const spans = [];
    for (const term of this.#terms) {
      if (term.field && term.field !== field) continue;
      for (const match of text.slice(0, term.reach).matchAll(term.regexp)) {
        if (match[0] && spans.push([match.index, match.index + match[0].length]) >= maxMarks) break;
      }
    }
    return spans.sort((a, b) => a[0] - b[0]);
  }

  /**
   * @param {string} field
   * @param {string} text that has been through visible or brief
   * @returns {(string | HTMLElement)[]}
   */
  mark(field, text) {
    const parts = [];
    let at = 0;
    for (const [start, end] of this.spans(field, text)) {
      if (end <= at) continue;
      parts.push(text.slice(at, Math.max(start, at)), h('mark', {}, text.slice(Math.max(start, at), end)));
      at = end;
    }
    return [...parts, text.slice(at)];
  }
}

/**
 * Indents the JSON that text is or ends with, without parsing its numbers,
 * which would round long IDs. Other text comes back as it is.
 * @param {string} text
 */
export function indentJSON(text) {
  const start = Math.max(text.search(/^\s*\[\s*[{"]|\{\s*"/), 0);
  const json = text.slice(start);
  try {
    if (typeof JSON.parse(json) !== 'object') return text;
  } catch {
    return text;
  }
  let depth = 0;
  const newline = () => `\n${'  '.repeat(Math.min(depth, 20))}`;
  return text.slice(0, start) + json.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|\{\s*\}|\[\s*\]|[{}[\],:]|\s+/g, (token) => {
    if (token === '{' || token === '[') return (depth++, token + newline());
    if (token === '}' || token === ']') return (depth--, newline() + token);
    if (token === ',') return token + newline();
    return token === ':' ? ': ' : token.trim();
  });
}
