// Turns the IDs in a message into links, each to the lines that mention it.

import { follower } from '../app/state.js';
import { h } from '../lib/dom.js';
import { mentions } from '../lib/filters.js';
import { colourCode } from '../lib/text.js';
import { linkToEvery, openEvery } from './everywhere.js';

/** Whole words, perhaps joined by hyphens, dots or underscores. */
const joinedWords = /(?<![\p{L}\p{M}\p{N}\\])[A-Za-z0-9]+(?:[-._][A-Za-z0-9]+)*(?![\p{L}\p{M}\p{N}])/gu;

/** An order, an address, a UUID or a hash, and not a word or a measurement. @param {string} text */
export const isID = (text) => text.length >= 6 && text.length <= 128 && /\d.*\d/.test(text) && !/^\d+\.\d+$/.test(text);

/**
 * @param {(string | HTMLElement)[]} parts text and marks. An ID that is marked already stays as it is.
 * @param {string} message as it is stored. A search finds only its own words, and dropping a colour code can join two.
 * @returns {(string | HTMLElement)[]}
 */
export function linkIDs(parts, message) {
  const stored = new Set(message.replace(colourCode, ' ').match(joinedWords));
  const texts = parts.map((part) => (typeof part === 'string' ? part : part.textContent ?? ''));
  const ids = [...texts.join('').matchAll(joinedWords)].filter(([text]) => isID(text) && stored.has(text)).slice(0, 100);
  let end = 0;
  return parts.flatMap((part, i) => {
    const start = end;
    end += texts[i].length;
    if (typeof part !== 'string') return part;
    /** @type {(string | HTMLElement)[]} */
    const pieces = [];
    let at = 0;
    for (const { 0: id, index } of ids.filter((match) => match.index >= start && match.index + match[0].length <= end)) {
      pieces.push(part.slice(at, index - start), linkTo(id));
      at = index - start + id.length;
    }
    return [...pieces, part.slice(at)];
  });
}

/** @param {string} id */
function linkTo(id) {
  const q = mentions(id);
  return h('a', { href: linkToEvery(q), title: `Every line that mentions ${id}`, draggable: 'false', onclick: follower(() => openEvery(q)) }, id);
}
