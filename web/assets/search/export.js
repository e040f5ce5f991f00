// Saves every match of the range as a file, however few the list has loaded.

import { state } from '../app/state.js';
import { messageOf, pause, repliesWithin, stream } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { bytes, counted } from '../lib/format.js';
import { safeJSON, visible } from '../lib/text.js';
import { button, icon, toast } from '../lib/widgets.js';
import { clusterField } from '../lines/row.js';
import { spellMissing } from './verdict.js';

/** @import {Line} from '../lib/types.js' */

/** A browser holds the file until it is whole. */
const maxBytes = 1e9;
/** After quietMS with no line the gateway is probed, and it has probeMS to reply. */
const quietMS = 5000, probeMS = 15_000;

/**
 * Stops an export whose gateway has frozen, until the export is stopped or has ended.
 * @param {AbortController} controller
 * @param {() => number} progress
 */
async function watchGateway(controller, progress) {
  const { signal } = controller;
  while (!signal.aborted) {
    const before = progress();
    await pause(quietMS, signal);
    if (progress() !== before || await repliesWithin(probeMS, signal)) continue;
    if (progress() === before) controller.abort(new Error('The gateway is silent.'));
  }
}

/**
 * Quotes a cell, and puts an apostrophe before text that a spreadsheet would run as a formula.
 * @param {string} text
 */
function csvCell(text) {
  text = visible(text);
  const formula = /^\s*[=+\-@＝＋－＠]/.test(text) && !/^[-+]\d+(\.\d+)?(e[-+]?\d+)?$/i.test(text);
  return `"${formula ? "'" : ''}${text.replaceAll('"', '""')}"`;
}

/** @param {string[]} cells */
export const csvRow = (cells) => `${cells.map(csvCell).join(',')}\r\n`;

/**
 * @param {'jsonl' | 'csv'} format
 * @param {import('../lib/api.js').Params} params of the search
 * @param {string[]} columns fields that get a CSV column, besides the last one, which has them all
 */
export async function exportLines(format, params, columns) {
  for (const earlier of document.querySelectorAll('.toast.ended-export')) earlier.remove();
  const controller = new AbortController();
  const progress = h('span', {}, 'Exporting…');
  const box = toast(h('span', 'spinner'), progress, button('Cancel', () => controller.abort(), { class: 'small' }));
  const dismiss = button('Dismiss', () => box.remove(), { class: 'small' });
  const spans = state.cluster !== '';
  const spell = (/** @type {Line} */ line) => (format === 'jsonl' ? `${safeJSON(line)}\n`
    : csvRow([line.time, ...(spans ? [line.cluster ?? ''] : []), line.fields.level ?? '', ...columns.map((name) => line.fields[name] ?? ''), line.message, safeJSON(line.fields)]));

  // The byte order mark tells spreadsheets that the text is UTF-8.
  const parts = [new Blob(format === 'csv' ? ['\ufeff', csvRow(['time', ...(spans ? [clusterField] : []), 'level', ...columns, 'message', 'fields'])] : [])];
  let count = 0, size = 0;
  watchGateway(controller, () => count);
  try {
    const summary = await stream('search', params, controller.signal, (lines) => {
      const part = new Blob([lines.map(spell).join('')]);
      parts.push(part);
      count += lines.length;
      size += part.size;
      fill(progress, `Exporting: ${counted(count, 'line')}, ${bytes(size)}`);
      if (size > maxBytes) controller.abort(new Error(`It is over ${bytes(maxBytes)}. Use “shardlight search”, which has no limit.`));
    });
    if (summary.status === 'busy') throw new Error('The cluster is busy.');
    const whole = summary.status === 'complete';
    if (format === 'jsonl') parts.push(new Blob([`${safeJSON({ summary })}\n`]));
    save(new Blob(parts), fileName(summary, whole, format));
    if (whole) {
      fill(box, icon('check'), `Exported all ${counted(count, 'line')}`);
      setTimeout(() => box.remove(), 4000);
    } else {
      fill(box, icon('alert'), `The export is partial: ${counted(count, 'line')}, lacking ${spellMissing(summary.missing)}.`, dismiss);
    }
  } catch (error) {
    if (error instanceof DOMException && error.name === 'AbortError') box.remove();
    else fill(box, icon('alert'), `Nothing was exported. ${messageOf(error)}`, dismiss);
  } finally {
    box.classList.add('ended-export');
    controller.abort();
  }
}

/**
 * @param {import('../lib/types.js').Summary} summary
 * @param {boolean} whole
 * @param {string} format
 */
export const fileName = ({ to }, whole, format) => `shardlight-${to?.slice(0, 19).replaceAll(':', '')}${whole ? '' : '-PARTIAL'}.${format}`;

/**
 * @param {Blob} blob
 * @param {string} name
 */
export function save(blob, name) {
  const href = URL.createObjectURL(blob);
  h('a', { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
