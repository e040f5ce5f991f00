// Live tail: lines as they arrive, newest on top.

import { state } from '../app/state.js';
import { collect, Latest, messageOf, pause, Refusal, stream } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { rangeParams, stamp } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { badge, banner, missingList } from './verdict.js';

/** @import {LineList} from '../lines/list.js' */
/** @import {Checkpoint, Line, Missing} from '../lib/types.js' */
/** @import {Status} from './view.js' */

const maxLines = 100_000, backlogLines = 100;
/** Checkpoints come every second, so this much silence means a dead connection. */
const patienceMS = 6000;
const retryMS = 1000;

export class Tail {
  paused = false;
  /** A refusal that reconnecting cannot mend. @type {unknown} */
  error = null;

  #following = new Latest();
  #q = '';
  #cursor = '';
  #seeded = false;
  /** The backlog's IDs, which the tail may bring again. */
  #backlog = new Set();
  /** Why it is reconnecting. */
  #trouble = '';
  /** @type {Missing[]} */
  #missing = [];
  /** The latest gap of each shard. @type {Map<number, Missing>} */
  #gaps = new Map();
  #lastGap = 0;
  #received = 0;

  /**
   * @param {LineList} list
   * @param {() => void} onChange
   */
  constructor(list, onChange) {
    this.list = list;
    this.onChange = onChange;
  }

  get shardsMissing() {
    return this.#missing.length > 0;
  }

  start() {
    this.#q = state.q.trim() || '*';
    this.#cursor = '';
    this.#seeded = false;
    this.#backlog.clear();
    this.#received = 0;
    this.#missing = [];
    this.#gaps.clear();
    this.list.clear();
    this.#follow();
  }

  stop() {
    this.#following.cancel();
  }

  /** A paused tail holds no connection. Its cursor brings what arrived meanwhile. */
  togglePause() {
    if (this.paused) return void this.#follow();
    this.stop();
    this.paused = true;
    this.onChange();
  }

  async #follow() {
    const signal = this.#following.next();
    this.paused = false;
    this.error = null;
    this.#trouble = '';
    this.onChange();
    while (!signal.aborted) {
      try {
        // The backlog is read once the tail has begun, so that no line falls between the two.
        if (this.#cursor && !this.#seeded) await this.#seed(signal);
        await this.#connect(signal);
      } catch (error) {
        if (signal.aborted) return;
        if (error instanceof Refusal && error.status < 500 && error.status !== 429) {
          this.error = error;
          return this.onChange();
        }
        this.#trouble = messageOf(error);
        this.onChange();
        await pause(retryMS, signal);
      }
    }
  }

  /** @param {AbortSignal} signal */
  async #seed(signal) {
    const { lines, summary } = await collect('search', { q: this.#q, ...rangeParams(state), newest: backlogLines, order: 'desc' }, signal);
    // A backlog with holes would pass for a quiet spell, so only a whole one is shown.
    const shown = new Set(this.list.lines.map((line) => line.id));
    const backlog = summary.status === 'complete' ? lines.filter((line) => !shown.has(line.id)) : [];
    this.#backlog = new Set(backlog.map((line) => line.id));
    this.list.append(backlog);
    this.#seeded = true;
    this.onChange();
  }

  /**
   * Reads one connection. Lines wait for their checkpoint, so those of a broken round show only when they come again.
   * @param {AbortSignal} signal
   */
  async #connect(signal) {
    const connection = new AbortController();
    const giveUp = () => connection.abort(new Error('The gateway is silent.'));
    let watchdog = setTimeout(giveUp, patienceMS);
    /** @type {Line[][]} */
    const round = [];
    const onLines = (/** @type {Line[]} */ lines) => {
      clearTimeout(watchdog);
      watchdog = setTimeout(giveUp, patienceMS);
      round.push(lines);
    };
    const onCheckpoint = (/** @type {Checkpoint} */ checkpoint) => {
      this.#commit(round.splice(0).flat(), checkpoint);
      if (!this.#seeded) connection.abort();
    };
    try {
      const params = { q: this.#q, cursor: this.#cursor, timeout: '10m' };
      const summary = await stream('tail', params, AbortSignal.any([signal, connection.signal]), onLines, onCheckpoint);
      if (summary.status === 'busy') throw new Error('The cluster is busy.');
    } catch (error) {
      if (this.#seeded || !this.#cursor) throw error;
    } finally {
      clearTimeout(watchdog);
    }
  }

  /**
   * @param {Line[]} lines
   * @param {Checkpoint} checkpoint
   */
  #commit(lines, { cursor, missing = [], gaps = [] }) {
    this.#cursor = cursor || this.#cursor;
    this.#trouble = '';
    this.#missing = missing;
    for (const gap of gaps) this.#gaps.set(gap.shard, gap);
    if (gaps.length > 0) this.#lastGap = Date.now();
    const fresh = lines.filter((line) => !this.#backlog.has(line.id));
    this.#received += fresh.length;
    if (fresh.length > 0) this.list.prepend(fresh.reverse(), maxLines);
    this.onChange();
  }

  /**
   * @param {() => void} again
   * @returns {Status}
   */
  status(again) {
    if (this.error) return { verdict: badge('bad', 'Failed'), banner: banner('bad', [messageOf(this.error)], button('Retry', again)) };
    const shown = this.list.lines.length;
    return {
      verdict: this.#verdict(),
      extent: `${counted(this.#received, 'new line')}${shown === maxLines ? `, showing the last ${grouped(maxLines)}` : ''}`,
      banner: this.#banner(),
      footer: shown === 0 ? 'Waiting for a matching line…' : undefined,
    };
  }

  #verdict() {
    if (this.paused) return badge('caution', 'Paused', 'resumes where it stopped');
    if (this.#trouble) return badge('caution', 'Reconnecting', 'resumes where it stopped');
    if (!this.#cursor) return badge('', 'Connecting');
    if (this.#missing.length > 0) return badge('caution', 'Live', `waiting for ${counted(this.#missing.length, 'shard')}`);
    return this.#gaps.size > 0 ? badge('caution', 'Live', 'with gaps') : badge('live', 'Live', 'following every shard');
  }

  #banner() {
    const dismiss = () => {
      this.#gaps.clear();
      this.onChange();
    };
    const content = [
      this.#trouble && h('p', {}, this.#trouble),
      this.#missing.length > 0 && h('div', {}, h('strong', {}, 'Some lines are held up.'), missingList(this.#missing)),
      this.#gaps.size > 0 && h('div', {}, h('strong', {}, `The tail skipped lines, last at ${stamp(this.#lastGap).slice(11, 19)}. `),
        'A search still finds them.', missingList([...this.#gaps.values()])),
    ];
    return content.some(Boolean) ? banner('caution', content, this.#gaps.size > 0 && button('Dismiss', dismiss)) : undefined;
  }
}
