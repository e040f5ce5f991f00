// Live tail: lines as they arrive, newest on top.
//
// The tail has every line that was stored after the press, or the gateway tells of a gap. Its first request has the gateway rewind
// to before the press, and counts only if the reply proves that it went back far enough. So no timestamp and no clock decides.

import { state } from '../app/state.js';
import { Latest, messageOf, pause, Refusal, stream } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { counted, grouped } from '../lib/format.js';
import { between, resolve, stamp } from '../lib/time.js';
import { button } from '../lib/widgets.js';
import { lineKey } from '../lines/row.js';
import { searchBacklog } from './backlog.js';
import { fixedRange } from './range.js';
import { badge, banner, missingList } from './verdict.js';

/** @import {LineList} from '../lines/list.js' */
/** @import {Checkpoint, Line, Missing, Summary} from '../lib/types.js' */
/** @import {Status} from './view.js' */

const maxLines = 100_000;
/** Checkpoints come every second. After overdueMS without one the tail is not live, and patienceMS of silence means a dead connection. */
const overdueMS = 2500, patienceMS = 6000;
/** The first checkpoint is expected within the time that the backlog took, or this if it is more. */
const leastAllowanceMS = 500;
const retryMS = 1000;
/** A busy tail is often behind for a moment, which is not worth saying. */
const briefLagMS = 1000;
/** A hidden tab that shares connections reads for so long, and then rests. */
const turnMS = 1000, restMS = 9000;

/** It changes when the browser's clock steps, and a step of over maxStepMS outdates what is known of the cluster's time. */
const clockOffset = () => Date.now() - performance.now();
const maxStepMS = 2000;

/** Over plain HTTP a browser has six connections to the gateway for all its tabs, so a hidden tab must not keep one. */
const sharesConnections = () => document.hidden && location.protocol === 'http:';

/**
 * Waits until the rest is over, or the tab is in sight again.
 * @param {AbortSignal} signal
 */
function rest(signal) {
  const shown = new AbortController();
  const over = AbortSignal.any([signal, shown.signal]);
  document.addEventListener('visibilitychange', () => shown.abort(), { signal: over });
  return pause(restMS, over).finally(() => shown.abort());
}

const datedAhead = { message: 'Many lines that were stored before Live began are dated ahead of now, and are not listed. A search up to a later time finds them.' };
const listedLast = { message: 'Lines that were stored as Live began, and are dated ahead of now, are listed last.' };

export class Tail {
  paused = false;
  /** A refusal that reconnecting cannot mend. @type {unknown} */
  error = null;

  /** The range that the tail had reached when it last heard from the gateway. */
  range = { from: state.from, to: '' };

  /** That of the search for the lines from before it began. @type {Summary | null} */
  backlogSummary = null;

  #following = new Latest();
  #q = '';
  #cursor = '';
  #seeded = false;
  /** How far the cluster's time is ahead of this browser's, by the backlog's range. It is NaN while that is not known. */
  #ahead = NaN;
  /** The browser's clockOffset then. */
  #offset = 0;
  #onSeeded = () => {};
  /** The backlog's IDs, which the tail may bring again. */
  #backlog = new Set();
  /** The IDs of some lines that the backlog left out as they are dated ahead, and that the tail has not brought either. */
  #leftOut = new Set();
  /** Whether the backlog left out lines for that reason. The tail begins a little early, so it may bring them, and they must not bury the present. */
  #manyAhead = false;
  /** How many such lines it has put beneath the backlog. */
  #beneath = 0;
  /** Why it is reconnecting. */
  #trouble = '';
  /** @type {Missing[]} */
  #missing = [];
  /** The latest gap of each shard. @type {Map<string, Missing>} */
  #gaps = new Map();
  #lastGap = 0;
  #received = 0;
  /** Whether a checkpoint has come since the tail was started or resumed. */
  #heard = false;
  /** Whether the next checkpoint is overdue. */
  #overdue = false;
  /** When the tail was asked for, by performance.now. */
  #askedAt = 0;
  #allowanceMS = leastAllowanceMS;
  /** Whether it has yet brought all the lines that it rewound over. */
  #caughtUp = false;
  /** Since when some shard has had more lines waiting, or 0. */
  #behindSince = 0;
  /** How many of the top lines the next round may belong among, because shards catch up at their own pace. */
  #unsettled = 0;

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

  /** Whether the list may lack some of the range's newest lines. */
  get incomplete() {
    return !this.#seeded || this.shardsMissing || this.#gaps.size > 0 || this.backlogSummary?.status !== 'complete';
  }

  /** @returns {Promise<void>} resolves once the backlog is shown, or cannot be */
  start() {
    this.#askedAt = performance.now();
    this.#ahead = NaN;
    this.#advance();
    this.backlogSummary = null;
    this.#q = state.q.trim() || '*';
    this.#cursor = '';
    this.#seeded = false;
    this.#backlog.clear();
    this.#received = this.#unsettled = this.#beneath = 0;
    this.#leftOut.clear();
    this.#caughtUp = false;
    this.#missing = [];
    this.#gaps.clear();
    this.list.clear();
    this.#follow();
    return new Promise((resolve) => (this.#onSeeded = resolve));
  }

  #advance() {
    if (Math.abs(clockOffset() - this.#offset) > maxStepMS) this.#ahead = NaN;
    const { start, end } = resolve({ from: state.from, to: '' }, Date.now() + this.#ahead);
    this.range = Number.isNaN(start + end) ? { from: state.from, to: '' } : between(start, end);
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
    this.paused = this.#heard = this.#overdue = false;
    this.#behindSince = 0;
    this.error = null;
    this.#trouble = '';
    this.onChange();
    while (!signal.aborted) {
      try {
        if (!this.#seeded) await this.#seed(signal);
        await this.#connect(signal);
        if (this.#cursor && sharesConnections()) await rest(signal);
      } catch (error) {
        if (signal.aborted) return;
        this.#onSeeded();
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
    const asked = Date.now();
    this.#offset = clockOffset();
    const { lines, leftOut, summary } = await searchBacklog(this.#q, state.from, signal);
    const shown = new Set();
    const backlog = lines.filter((line) => !shown.has(lineKey(line)) && shown.add(lineKey(line)));
    this.backlogSummary = summary;
    this.#ahead = Date.parse(fixedRange(summary)?.to ?? '') - asked;
    this.#allowanceMS = Math.max(Date.now() - asked, leastAllowanceMS);
    this.#leftOut = new Set(leftOut.map((line) => lineKey(line)));
    this.#manyAhead = leftOut.length > 0;
    this.#backlog = new Set(backlog.map((line) => lineKey(line)));
    this.list.append(backlog);
    this.#unsettled = this.list.lines.length;
    this.#seeded = true;
    this.#advance();
    this.#onSeeded();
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
    const doubt = () => {
      this.#overdue = true;
      this.onChange();
    };
    let due = setTimeout(doubt, overdueMS);
    const opened = Date.now(), sentAt = performance.now();
    const rewindMS = Math.ceil(sentAt - this.#askedAt + this.#allowanceMS);
    let dropped = false;
    /** @type {Line[][]} */
    const round = [];
    const onLines = (/** @type {Line[]} */ lines) => {
      clearTimeout(watchdog);
      watchdog = setTimeout(giveUp, patienceMS);
      round.push(lines);
    };
    const onCheckpoint = (/** @type {Checkpoint} */ checkpoint) => {
      clearTimeout(due);
      due = setTimeout(doubt, overdueMS);
      // The request reached the gateway before now. Unless rewindMS before now is before the press, the tail may have begun after that.
      const tooLate = !this.#cursor && performance.now() - rewindMS > this.#askedAt;
      if (tooLate) this.#allowanceMS = 2 * (performance.now() - sentAt);
      else this.#commit(round.splice(0).flat(), checkpoint);
      dropped = tooLate || sharesConnections() && Date.now() - opened >= turnMS;
      if (dropped) connection.abort();
    };
    try {
      const params = { q: this.#q, cursor: this.#cursor, rewind: this.#cursor ? '' : `${rewindMS}ms`, timeout: '10m' };
      const summary = await stream('tail', params, AbortSignal.any([signal, connection.signal]), onLines, onCheckpoint);
      if (summary.status === 'busy') throw new Error('The cluster is busy.');
    } catch (error) {
      if (!dropped) throw error;
    } finally {
      clearTimeout(watchdog);
      clearTimeout(due);
    }
  }

  /**
   * @param {Line[]} lines
   * @param {Checkpoint} checkpoint
   */
  #commit(lines, { cursor, missing = [], gaps = [], behind = false }) {
    const present = this.#manyAhead && !this.#caughtUp ? Date.now() + this.#ahead + maxStepMS : Infinity;
    const goesBeneath = (/** @type {Line} */ line) => present < Infinity && Date.parse(line.time) > present;
    this.#caughtUp ||= !behind;
    for (const line of this.#leftOut.size > 0 ? lines : []) this.#leftOut.delete(lineKey(line));
    this.#heard = true;
    this.#overdue = false;
    this.#behindSince = behind ? this.#behindSince || Date.now() : 0;
    this.#cursor = cursor || this.#cursor;
    this.#advance();
    this.#trouble = '';
    this.#missing = missing;
    for (const gap of gaps) this.#gaps.set(`${gap.shard} ${gap.cluster}`, gap);
    if (gaps.length > 0) this.#lastGap = Date.now();
    const unlisted = lines.filter((line) => !this.#backlog.has(lineKey(line)));
    const fresh = unlisted.filter((line) => !goesBeneath(line)), beneath = unlisted.filter(goesBeneath).reverse();
    this.list.append(beneath.slice(0, Math.max(maxLines - this.list.lines.length, 0)));
    this.#beneath += beneath.length;
    this.#received += fresh.length;
    if (fresh.length > 0) this.list.prepend(fresh.reverse(), maxLines, this.#unsettled);
    this.#unsettled = behind ? this.#unsettled + fresh.length : 0;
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
      banner: this.#banner(again),
      hints: [...this.backlogSummary?.hints ?? [], ...(this.#caughtUp && this.#leftOut.size > 0 ? [datedAhead] : []), ...(this.#beneath > 0 ? [listedLast] : [])],
      footer: shown === 0 ? 'Waiting for a matching line…' : undefined,
    };
  }

  #verdict() {
    const outlook = this.#cursor ? 'resumes where it stopped' : 'will begin where Live was pressed';
    if (this.paused) return badge('caution', 'Paused', outlook);
    if (this.#trouble) return badge('caution', 'Reconnecting', outlook);
    if (!this.#heard || !this.#seeded) return badge('', 'Connecting');
    if (this.#overdue) return badge('caution', 'Waiting', 'the gateway is silent');
    if (this.#missing.length > 0) return badge('caution', 'Live', `waiting for ${counted(this.#missing.length, 'shard')}`);
    if (this.#behindSince && Date.now() - this.#behindSince >= briefLagMS) return badge('caution', 'Catching up');
    if (!this.#caughtUp) return badge('', 'Connecting');
    if (this.list.unseen > 0) return badge('caution', 'Held', `${counted(this.list.unseen, 'newer line')} above`);
    if (this.#gaps.size > 0 || this.backlogSummary?.status === 'partial') return badge('caution', 'Live', 'with gaps');
    return badge('live', 'Live', 'following every shard');
  }

  /** @param {() => void} again */
  #banner(again) {
    const holes = this.backlogSummary?.missing ?? [];
    const dismiss = () => {
      this.#gaps.clear();
      this.onChange();
    };
    const content = [
      this.#trouble && h('p', {}, this.#trouble),
      holes.length > 0 && h('div', {}, h('strong', {}, 'Lines from before the tail began may be missing.'), missingList(holes)),
      this.#missing.length > 0 && h('div', {}, h('strong', {}, 'Some lines are held up.'), missingList(this.#missing)),
      this.#gaps.size > 0 && h('div', {}, h('strong', {}, `The tail skipped lines, last at ${stamp(this.#lastGap).slice(11, 19)}. `),
        'A search still finds them.', missingList([...this.#gaps.values()])),
    ];
    return content.some(Boolean) ? banner('caution', content, holes.length > 0 && button('Start again', again), this.#gaps.size > 0 && button('Dismiss', dismiss)) : undefined;
  }
}
