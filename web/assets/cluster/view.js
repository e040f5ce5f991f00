// The cluster view: what is wrong, then shards, nodes by zone, and the other members.

import { ask, Latest, messageOf, pause } from '../lib/api.js';
import { h, keepingFocus, refill, styled } from '../lib/dom.js';
import { bytes, counted, elapsed, groupBy, grouped, shardRanges } from '../lib/format.js';
import { key } from '../search/fanout.js';
import { badge, banner } from '../search/verdict.js';

/** @import {Cluster, Member, NextCopy, NodeStatus, ShardStatus} from '../lib/types.js' */

/** How often to ask: while the view shows, and while only the header's dot does. */
const shownMS = 2000, hiddenMS = 20_000;
/** A state is no longer shown as the present one once the next has been awaited for so long. */
const overdueMS = 3000;
const maxTroubledShards = 50;

/** @param {ShardStatus} shard */
const conditionOf = (shard) => (shard.diverted ? 'diverted' : !shard.available ? 'unavailable' : shard.copying ? 'repairing' : shard.healthy ? 'healthy' : 'degraded');

const waits = { turn: 'as soon as the nodes are free', node: 'once another machine has a node with room', replicas: 'once enough replicas work', control: 'once control is back' };

/** @param {NextCopy} next */
function whenCopied({ waits_for: what, in_seconds: seconds = 0 }) {
  if (what !== 'return') return waits[what];
  return seconds < 60 ? `in ${seconds} s` : `in ${grouped(Math.floor(seconds / 60))} min ${seconds % 60} s`;
}

/**
 * How many shards can take how many more failures, the worst off first, and when the soonest copy starts.
 * @param {ShardStatus[]} shards
 */
function outlook(shards) {
  const known = shards.filter((shard) => shard.available && shard.failures_tolerated !== undefined);
  const tolerances = [...groupBy(known, (shard) => String(shard.failures_tolerated))].sort(([a], [b]) => Number(a) - Number(b))
    .map(([failures, alike]) => `${counted(alike.length, 'shard')} can take ${failures === '0' ? 'no more failures' : counted(Number(failures), 'more failure')}`);
  const order = ['turn', 'return', 'node', 'replicas', 'control'];
  const [soonest] = shards.flatMap((shard) => shard.next_copy ?? [])
    .sort((a, b) => order.indexOf(a.waits_for) - order.indexOf(b.waits_for) || (a.in_seconds ?? 0) - (b.in_seconds ?? 0));
  return h('p', {},
    tolerances.length > 0 && h('span', 'tolerance', `${tolerances.join('; ')}. `),
    soonest && h('span', 'next-copy', `The next copy starts ${whenCopied(soonest)}.`));
}

export class ClusterView {
  element = h('div', 'cluster');
  /** @type {Cluster | null} */
  #cluster = null;
  #error = '';
  /** A shard's number or a node's name, whose counterparts are picked out. @type {number | string | null} */
  #picked = null;
  #watching = new Latest();
  #drawn = '';

  /** @param {(cluster: Cluster | null) => void} onStatus */
  constructor(onStatus) {
    this.onStatus = onStatus;
  }

  async watch() {
    const signal = this.#watching.next();
    while (!signal.aborted) {
      if (!document.hidden || !this.#cluster) await this.#refresh(signal);
      await pause(this.element.hidden ? hiddenMS : shownMS, signal);
    }
  }

  /** @param {AbortSignal} signal */
  async #refresh(signal) {
    const overdue = setTimeout(() => {
      this.#error = 'The gateway is slow to answer.';
      this.#show();
    }, overdueMS);
    try {
      this.#cluster = await ask('cluster', null, signal);
      this.#error = '';
    } catch (error) {
      if (signal.aborted) return;
      this.#error = messageOf(error);
    } finally {
      clearTimeout(overdue);
    }
    this.#show();
  }

  #show() {
    this.onStatus(this.#error ? null : this.#cluster);
    if (!this.element.hidden) this.#draw();
  }

  /** @param {number | string} what */
  #pick(what) {
    this.#picked = this.#picked === what ? null : what;
    this.#draw();
  }

  #draw() {
    const cluster = this.#cluster;
    const drawn = JSON.stringify([cluster, this.#error, this.#picked]);
    if (drawn === this.#drawn) return;
    this.#drawn = drawn;
    keepingFocus(this.element, () => refill(this.element,
      this.#error && banner('bad', [this.#error, cluster && ' What follows is the last state seen.']),
      cluster && [
        overview(cluster, this.#error !== ''),
        ...cluster.problems.map(({ severity, message, action }) =>
          h('div', `banner ${severity === 'critical' ? 'bad' : severity === 'warning' ? 'caution' : ''}`, h('div', {}, h('strong', {}, message), action && h('p', {}, action)))),
        remotes(cluster),
        datasets(cluster),
        this.#shards(cluster.shards),
        this.#nodes(cluster),
        h('div', 'zones', members('Gateways', cluster.gateways, ''), members('Control', cluster.controls, cluster.controller)),
      ]));
  }

  /** @param {ShardStatus[]} shards */
  #shards(shards) {
    const picked = this.#picked;
    const isPicked = (/** @type {ShardStatus} */ shard) => shard.shard === picked || [...shard.replicas, shard.arbiter, shard.copying].some((name) => name === picked);
    const listed = shards.filter((shard) => (picked === null ? conditionOf(shard) !== 'healthy' : isPicked(shard)))
      .sort((a, b) => Number(a.available) - Number(b.available));
    const alike = [...groupBy(listed, (shard) => JSON.stringify([conditionOf(shard), shard.replicas, shard.arbiter, shard.copying, shard.detail, shard.failures_tolerated, shard.next_copy])).values()];
    return h('section', 'card',
      h('h3', {}, 'Shards', key(['healthy', 'repairing', 'degraded', 'diverted', 'unavailable']
        .filter((condition) => condition !== 'diverted' || shards.some((shard) => shard.diverted)).map((condition) =>
        [condition, `${condition} ${grouped(shards.filter((shard) => conditionOf(shard) === condition).length)}`]))),
      outlook(shards),
      h('div', `shard-grid ${shards.length > 64 ? 'dense' : ''}`, shards.map((shard) => h('button', {
        type: 'button', class: `shard is-${conditionOf(shard)}`, 'data-key': `shard ${shard.shard}`, 'aria-pressed': isPicked(shard),
        title: `Shard ${shard.shard}: ${conditionOf(shard)}, on ${shard.replicas.join(', ')}`, onclick: () => this.#pick(shard.shard),
      }, String(shard.shard)))),
      listed.length > 0 && h('table', {},
        h('tr', {}, ['Shard', 'State', 'Replicas', 'Can lose', 'Detail'].map((title) => h('th', {}, title))),
        alike.slice(0, maxTroubledShards).map(([shard, ...others]) => h('tr', {},
          h('td', {}, shardRanges([shard, ...others].map((each) => each.shard), 4).replace(/^shards? /, '')),
          h('td', {}, key([[conditionOf(shard), conditionOf(shard)]])),
          h('td', {}, shard.replicas.join(', '), shard.arbiter && `; arbiter ${shard.arbiter}`, shard.copying && `; copying to ${shard.copying}`),
          h('td', {}, String((shard.available ? shard.failures_tolerated : null) ?? '-')),
          h('td', 'muted', shard.detail, shard.next_copy && `; next copy ${whenCopied(shard.next_copy)}`)))),
      alike.length > maxTroubledShards && h('p', 'muted', `And ${grouped(alike.slice(maxTroubledShards).flat().length)} more. Pick one above to see it.`));
  }

  /** @param {Cluster} cluster */
  #nodes({ nodes, shards }) {
    const holders = shards.find((shard) => shard.shard === this.#picked)?.replicas ?? [this.#picked];
    const zones = [...groupBy(nodes, (node) => node.zone)].sort(([a], [b]) => a.localeCompare(b, 'en', { numeric: true }));
    return h('div', 'zones', zones.map(([zone, inZone]) => h('section', 'card',
      h('h3', {}, zone ? `Zone ${zone}` : 'Nodes', h('span', 'key', `${upOf(inZone)} up`)),
      h('div', `nodes ${nodes.length > 60 ? 'dense' : ''}`, inZone.map((node) => this.#node(node, holders.some((name) => name === node.name)))))));
  }

  /**
   * @param {NodeStatus} node
   * @param {boolean} picked
   */
  #node(node, picked) {
    const used = node.disk_total_bytes ? node.disk_used_bytes / node.disk_total_bytes : 0;
    const condition = !node.up ? 'down' : node.state === 'active' ? counted(node.replicas, 'replica') : `${node.state}, ${counted(node.replicas, 'replica')}`;
    return h('button', {
      type: 'button', class: `node-card ${node.up ? '' : 'down'}`, 'data-key': `node ${node.name}`, 'aria-pressed': picked, onclick: () => this.#pick(node.name),
      title: `${node.name} at ${node.address}: ${condition}; disk ${bytes(node.disk_used_bytes)} of ${bytes(node.disk_total_bytes)}`,
    },
    h('strong', {}, h('span', `dot ${!node.up ? 'bad' : node.state === 'active' ? 'good' : 'caution'}`), node.name),
    h('span', 'muted', condition),
    used > 0 && h('span', 'disk muted', styled(h('span', `meter ${used > 0.9 ? 'full' : ''}`), { '--share': `${100 * used}%` }), `disk ${Math.round(100 * used)}%`));
  }
}

/** @param {{up: boolean}[]} group */
const upOf = (group) => group.length === 0 ? 'unknown' : `${grouped(group.filter((member) => member.up).length)} of ${grouped(group.length)}`;

/**
 * The worst thing about a cluster, for its verdict and the header's dot.
 * @param {Cluster} cluster
 * @returns {['good' | 'caution' | 'bad', string, string?]} a tone, the fact, and what follows from it
 */
export function troubleOf({ shards, controller, problems }) {
  const count = (/** @type {(shard: ShardStatus) => unknown} */ test) => shards.filter(test).length;
  const [stranded, doubted, short] = [count((shard) => !shard.available && !shard.diverted), count((shard) => shard.doubt_until), count((shard) => !shard.healthy)];
  const diverted = count((shard) => shard.diverted);
  const serious = problems.filter(({ severity }) => severity !== 'notice');
  if (stranded > 0) return ['bad', `${counted(stranded, 'shard')} out of reach`, 'so searches are partial'];
  if (diverted > 0 && doubted === 0) return ['bad', `${counted(diverted, 'shard')} down to one replica`, 'but searches are complete'];
  if (!controller) return ['caution', 'Control is out of reach', 'so nothing is repaired'];
  if (doubted > 0) return ['caution', `${counted(doubted, 'shard')} may have lost lines`, 'so searches are partial'];
  if (short > 0) return ['caution', `${counted(short, 'shard')} short of replicas`, 'but every shard can be searched'];
  if (serious.length > 0) return [serious.some(({ severity }) => severity === 'critical') ? 'bad' : 'caution', `${counted(serious.length, 'problem')}`, 'though every shard is healthy'];
  return ['good', 'Every shard is healthy'];
}

/**
 * @param {Cluster} cluster
 * @param {boolean} outdated
 */
function overview(cluster, outdated) {
  const { shards, nodes, gateways, controls, controller, retention } = cluster;
  const healthy = shards.filter((shard) => shard.healthy).length;
  const verdict = outdated ? badge('caution', 'The present state is not known') : badge(...troubleOf(cluster));
  return h('section', 'stack', h('div', {}, verdict), h('div', 'tiles', [
    ['Healthy shards', `${grouped(healthy)} of ${grouped(shards.length)}`], ['Nodes up', upOf(nodes)], ['Gateways up', upOf(gateways)],
    ['Control up', controller ? upOf(controls) : 'no quorum'], ['Lines are kept', cluster.datasets?.some(({ name }) => name !== 'default') ? 'by dataset' : retention?.replace(/(?<=h)0m0s$|(?<=m)0s$/, '') ?? 'forever'],
  ].map(([label, value]) => h('div', 'tile', h('span', 'muted', label), h('strong', {}, value)))));
}

/** @param {Cluster} cluster */
function remotes({ remotes = [] }) {
  return remotes.length > 0 && h('section', 'card remotes', h('h3', {}, 'Other clusters'), h('table', {}, remotes.map(({ name, reachable, error, shards = 0, round_trip_ms: ms = 0 }) =>
    h('tr', {}, h('td', {}, h('span', `dot ${reachable ? 'good' : 'bad'}`), ' ', name),
      h('td', {}, reachable ? 'reachable' : 'unreachable'), h('td', 'muted', reachable ? `${counted(shards, 'shard')}, ${elapsed(ms)} away` : error)))));
}

/** @param {Cluster} cluster */
function datasets({ datasets = [], controller, archive }) {
  const titles = ['Dataset', 'Kept', 'Lines', 'Stored, with copies', 'Taking in', 'Quota'], unknown = archive?.cold_lines_unknown;
  const inArchive = (/** @type {number | undefined} */ lines) => (unknown ? ' on nodes; how many lines are in the archive is not known' : lines ? ` on nodes, and ${counted(lines, 'line')} in the archive` : '');
  return datasets.length > 0 && h('section', 'card datasets', h('h3', {}, 'Datasets'), h('table', 'stacks',
    h('tr', {}, titles.map((title) => h('th', {}, title))),
    datasets.map((dataset) => h('tr', {}, [
      dataset.name, dataset.retention ?? 'forever', `${unknown ? 'at least ' : ''}${grouped(dataset.lines)}`,
      bytes(dataset.stored_bytes) + inArchive(dataset.cold_lines),
      controller ? `${counted(dataset.lines_per_second, 'line')}/s, ${bytes(dataset.bytes_per_second)}/s` : 'not known',
      `${dataset.quota ?? 'none'}${dataset.slowed ? ', slowing senders' : ''}${dataset.overdrawn ? ', overdrawn' : ''}`,
    ].map((text, i) => h('td', { 'data-title': titles[i] }, text))))));
}

/**
 * @param {string} title
 * @param {Member[]} group
 * @param {string} controller the elected member's name
 */
function members(title, group, controller) {
  const roleOf = (/** @type {Member} */ member) => (!member.up ? 'down' : member.name === controller ? 'controller' : member.voting === false ? 'catching up' : 'up');
  return h('section', 'card', h('h3', {}, title), group.length === 0 && h('p', 'muted', 'Not known while control is out of reach.'), h('table', {}, group.map((member) => h('tr', {},
    h('td', {}, h('span', `dot ${member.up ? 'good' : 'bad'}`), ' ', member.name), h('td', 'muted', member.address), h('td', {}, roleOf(member))))));
}
