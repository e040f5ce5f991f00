// Chooses the clusters that a search reads, and says which it leaves out. It is hidden while there is no choice.

import { state } from '../app/state.js';
import { fill, h } from '../lib/dom.js';
import { rememberPersonal } from '../lib/session.js';
import { button, menu } from '../lib/widgets.js';

/** @import {Cluster, RemoteStatus} from '../lib/types.js' */

const every = '*';

/** Those that the reader may read. @type {RemoteStatus[]} */
let remotes = [];

export const hasRemotes = () => remotes.length > 0;

export class ClusterPicker {
  /** This cluster's name, once it is known. */
  #self = '';
  #opener = button('Clusters', () => {}, { class: 'cluster-picker' });

  /** @param {(cluster: string) => void} onChoice */
  constructor(onChoice) {
    this.onChoice = onChoice;
    this.element = h('div', { hidden: true }, this.#opener, menu(this.#opener, (close) => this.#menu(close)));
  }

  /** @param {Cluster} status */
  offer(status) {
    this.#self = status.name ?? '';
    remotes = status.remotes ?? [];
    this.update();
  }

  get #offered() {
    return [this.#self, ...remotes.map(({ name }) => name)].filter(Boolean);
  }

  get #named() {
    return state.cluster.split(/[, ]/).filter(Boolean);
  }

  get #chosen() {
    const named = this.#named;
    return named.includes(every) ? this.#offered : named.length > 0 ? named : [this.#self];
  }

  update() {
    const chosen = this.#chosen, leftOut = this.#offered.filter((name) => !chosen.includes(name));
    const label = this.#named.includes(every) ? 'All clusters' : chosen.length === 1 ? chosen[0] : `${chosen.length} clusters`;
    const lacking = leftOut.length === 0 ? '' : leftOut.length === 1 ? `without ${leftOut[0]}` : `without ${leftOut.length} others`;
    this.element.hidden = !hasRemotes() && state.cluster === '';
    this.#opener.ariaLabel = lacking ? `${label}, ${lacking}` : label;
    this.#opener.title = `Choose the clusters to search.${lacking && ` Left out: ${leftOut.join(', ')}.`}`;
    fill(this.#opener, label, lacking && h('span', 'caveat', ` ${lacking}`));
  }

  /** @param {() => void} close */
  #menu(close) {
    const chosen = this.#chosen;
    const item = (/** @type {string} */ label, /** @type {string} */ note, /** @type {boolean} */ current, /** @type {string} */ next) => h('button', {
      type: 'button', class: 'menu-item', 'aria-pressed': current,
      onclick: () => {
        const cluster = next === this.#self ? '' : next;
        close();
        rememberPersonal('clusters', [cluster]);
        this.onChoice(cluster);
      },
    }, h('span', {}, label, note && h('span', 'muted', ` (${note})`)));
    const noteOn = (/** @type {string} */ name) => (name === this.#self ? 'this one' : remotes.some((remote) => remote.name === name && !remote.reachable) ? 'unreachable' : '');
    return [h('div', {},
      item('All clusters', '', this.#named.includes(every), every),
      h('p', 'menu-title', 'Add or take away'),
      [...new Set([...this.#offered, ...chosen])].filter(Boolean).map((name) =>
        item(name, noteOn(name), chosen.includes(name), (chosen.includes(name) ? chosen.filter((other) => other !== name) : [...chosen, name].sort()).join(','))))];
  }
}
