// Shows a search's critical path: where the time went that it waited for.

import { h, styled } from '../lib/dom.js';
import { elapsed } from '../lib/format.js';

/** @import {Path, PathPart} from '../lib/types.js' */

/** @type {Record<string, string>} */
const meanings = {
  request: 'Reading and parsing the request',
  admission: 'Waiting for the gateway to have room',
  hedge: 'Waiting for a replica that did not answer, before asking the one that did',
  sending: 'Encoding the requests to the shards',
  network: 'To and from the relay or node, with any time unread in a socket',
  relay_in: 'The request’s stay in a relay',
  relay_network: 'Between the relay and the node, with any time unread in a socket',
  barrier: 'The node checking with a peer that it has every saved line',
  queue: 'Waiting for a worker on the node',
  work: 'Searching on the node, with its waits for the disk',
  relay_held: 'The reply waiting in a relay for others',
  wakeup: 'The reply waiting in the gateway to be taken',
  later_rounds: 'Asking shards again',
  unanswered: 'Waiting for shards that did not answer',
  merging: 'Merging, summing and encoding in the gateway',
  writing: 'Sending the reply',
};

/** @param {string} name */
const spaced = (name) => name.replaceAll('_', ' ');

/** @param {PathPart[]} parts */
const listed = (parts) => parts.map((part) => `${spaced(part.name)} ${elapsed(part.ms)}`).join(', ');

/**
 * @param {Path} path
 * @param {number} total milliseconds, which its parts add up to
 */
export function criticalPath({ parts, rounds }, total) {
  return h('section', 'critical-path',
    h('h3', {}, `Where the ${elapsed(total)} went`),
    parts.map(({ name, ms }) => h('div', { class: 'timeline', title: meanings[name] ?? '' },
      h('span', {}, spaced(name)),
      h('div', 'attempts', h('span', 'track', styled(h('span', 'swatch is-prompt'), { width: `${(100 * ms) / total}%` }))),
      h('span', 'muted', elapsed(ms)))),
    rounds.map((round, i) => h('div', { class: 'muted', title: `${listed(round.parts)}; CPU ${elapsed(round.cpu_ms)}` },
      `Round ${i + 1} waited ${elapsed(round.ms)} for shard ${round.shard} on ${round.node}`,
      round.relay ? `, through ${round.relay}` : '', round.reason ? ` (asked again for: ${spaced(round.reason)})` : '')));
}
