// Runs the search, page by page, into the list.

import { go, state } from '../app/state.js';
import { Latest, messageOf, trailers, untilSummary } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { allTime, rangeParams, resolve, second } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { rangeOfMatches } from '../lines/everywhere.js';
import { maxTimeout, restButton, waitButton } from './patience.js';
import { badge, banner, lacksShards, missingList, onlyLacksArchive, verdictOf } from './verdict.js';

/** @import {LineList} from '../lines/list.js' */
/** @import {Summary, Trailer} from '../lib/types.js' */
/** @import {Status} from './view.js' */

/** The list stops here, well inside the height that browsers allow an element. */
const maxLines = 250_000;
const maxOverviewLines = 10_000;
const widerRanges = [['24h', '24 hours'], ['7d', '7 days'], ['30d', '30 days']];

export const pageSize = () => Math.min(Math.max(Math.floor(Number(state.size)) || 500, 1), maxLines);

/** In seconds. A large page gets a second for each 5,000 lines. */
export const pageTimeout = () => Math.min(Math.max(Number(state.timeout) || 2, pageSize() / 5000), maxTimeout);

export class Results {
  /** The last page's summary, which also names the shards that earlier pages missed. @type {Summary | null} */
  summary = null;
  /** The first page's, for its hints and the range that was searched. @type {Summary | null} */
  first = null;
  /** The page whose fan-out explains the verdict: the last to miss a further shard, or the first. @type {{summary: Summary, page: number} | null} */
  telling = null;
  /** @type {unknown} */
  error = null;
  loading = false;
  /** What follows the first page's summary, if that was an overview. @type {AsyncGenerator<Trailer, void> | null} */
  rest = null;

  #pages = 0;
  #request = new Latest();
  #overview = new Latest();
  /** @type {import('../lib/api.js').Params} */
  #params = {};

  /**
   * @param {LineList} list
   * @param {() => void} onChange
   */
  constructor(list, onChange) {
    this.list = list;
    this.onChange = onChange;
  }

  /**
   * Resolves when the first page has ended, however it ended.
   * @param {import('../lib/api.js').Params} [overview] what else to ask in the same request, unless the page is too large for that
   */
  start(overview) {
    this.#params = { q: state.q.trim() || '*', ...rangeParams(state), timeout: `${pageTimeout()}s`, order: state.first === 'oldest' ? 'asc' : 'desc' };
    this.summary = this.first = this.telling = null;
    this.#pages = 0;
    return this.#load(undefined, pageSize() <= maxOverviewLines ? overview : undefined);
  }

  stop() {
    this.#request.cancel();
    this.#overview.cancel();
    this.summary = this.first = this.telling = this.error = this.rest = null;
    this.loading = false;
    this.list.element.classList.remove('stale');
  }

  /** Loads the next page when the reader nears the end, unless the last one went wrong. */
  continueIfSound() {
    if (!this.loading && !this.error && this.summary && !lacksShards(this.summary)) this.#more();
  }

  #more() {
    if (this.summary?.next && this.list.lines.length < maxLines) this.#load(this.summary.next);
  }

  /**
   * @param {string} [cursor]
   * @param {import('../lib/api.js').Params} [overview]
   */
  async #load(cursor, overview) {
    const { list } = this;
    // A later page must not cancel the rest of the overview.
    const signal = (overview ? this.#overview : this.#request).next();
    // The last answer stays, dimmed, until this one begins: nothing flashes.
    let replacing = !cursor;
    const replace = () => {
      if (replacing) list.clear();
      replacing = false;
      list.element.classList.remove('stale');
    };
    const kept = list.lines.length;
    list.element.classList.toggle('stale', replacing);
    this.loading = true;
    this.error = null;
    this.onChange();
    try {
      const size = { [this.#params.order === 'asc' ? 'oldest' : 'newest']: Math.min(pageSize(), maxLines - (cursor ? kept : 0)) };
      const params = { ...this.#params, ...size, cursor, trace: true, ...(overview && { ...overview, order: undefined }) };
      const records = trailers(overview ? 'overview' : 'search', params, signal, (lines) => {
        replace();
        list.append(lines);
        this.onChange();
      });
      const summary = await untilSummary(records);
      if (overview) this.rest = records;
      if (cursor && summary.status === 'busy') throw new Error('The cluster is too busy for the next page.');
      this.#pages++;
      if (!this.summary || summary.missing.length > this.summary.missing.length) this.telling = { summary, page: this.#pages };
      this.summary = summary;
      this.first ??= summary;
    } catch (error) {
      if (signal.aborted) return;
      if (cursor) list.lines.length = kept; // the retry brings the whole page again
      this.error = error;
    }
    replace();
    this.loading = false;
    list.drawSoon();
    this.onChange();
  }

  /**
   * @param {number | null} total how many lines match, if that is known for sure
   * @param {() => void} again runs the whole search again
   * @returns {Status}
   */
  status(total, again) {
    const { summary, error, loading } = this;
    if (error) {
      const retry = button('Retry', summary ? () => this.#more() : again);
      return { verdict: badge('bad', 'Failed'), banner: banner('bad', [messageOf(error)], retry) };
    }
    if (!summary) return { verdict: badge('', 'Searching'), extent: this.list.element.matches('.stale') ? '' : counted(this.list.lines.length, 'line') };
    if (summary.status === 'busy') {
      const text = 'The cluster had no room for this search, so nothing was searched. A narrower query gets in sooner.';
      return { verdict: verdictOf(summary), banner: banner('bad', [text], button('Retry', again)) };
    }
    return {
      verdict: verdictOf(summary),
      hints: this.first?.hints,
      extent: this.#extent(summary, total),
      banner: summary.status === 'partial' ? partialBanner(summary, again) : undefined,
      footer: loading ? h('span', 'inline', h('span', 'spinner'), 'Loading more') : this.#footer(summary),
    };
  }

  /**
   * @param {Summary} summary
   * @param {number | null} total
   */
  #extent(summary, total) {
    const shown = this.list.lines.length;
    if (!summary.next) return summary.status === 'complete' && shown > 1 ? `All ${counted(shown, 'line')}` : counted(shown, 'line');
    const end = state.first === 'oldest' ? 'Oldest' : 'Newest';
    return total !== null && total >= shown ? `${end} ${grouped(shown)} of ${counted(total, 'line')}` : `${end} ${counted(shown, 'line')}, more may match`;
  }

  /** @param {Summary} summary */
  #footer(summary) {
    const shown = this.list.lines.length;
    if (summary.next && shown >= maxLines) return `The page holds ${grouped(maxLines)} lines. Export the rest, or narrow the search.`;
    if (summary.next) return button(`Load ${state.first === 'oldest' ? 'newer' : 'older'} lines`, () => this.#more());
    if (summary.status !== 'complete') return shown ? 'End of what the answering shards hold' : 'No line was found in the part that could be searched.';
    if (shown > 0) return 'End of the range';
    const wider = widerRanges.find(([from]) => resolve({ from, to: '' }).start < resolve(state).start - second);
    return h('div', 'empty',
      h('h2', {}, 'No line matches'),
      h('p', {}, 'Every shard answered, so there is none in this time range. Text matches whole words: ', h('code', {}, '*part*'), ' finds part of one.'),
      h('div', 'inline wrap', wider && button(`Search the last ${wider[1]}`, () => go({ from: wider[0], to: '' })),
        state.from !== allTime.from && button('Search all time', () => this.#searchAllTime())));
  }

  async #searchAllTime() {
    const signal = this.#request.next();
    const range = await rangeOfMatches({ q: this.#params.q, timeout: this.#params.timeout }, signal);
    if (!signal.aborted) go(range);
  }
}

/**
 * @param {Summary} summary
 * @param {() => void} again
 */
function partialBanner(summary, again) {
  const silent = lacksShards(summary);
  if (onlyLacksArchive(summary)) {
    return banner('caution', [h('strong', {}, 'Some lines may be missing. '), 'The search ran out of time to read the archive:', missingList(summary.missing)],
      restButton(summary), waitButton(summary), button('Retry', again));
  }
  const what = silent ? 'did not answer in full' : 'may have lost lines';
  return banner('caution', [h('strong', {}, 'Some lines may be missing. '), `${counted(summary.missing.length, 'shard')} ${what}:`, missingList(summary.missing)],
    silent && button('Retry', again),
    waitButton(summary),
    button('See the cluster', () => go({ view: 'cluster' })));
}
