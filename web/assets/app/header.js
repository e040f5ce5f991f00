// The bar across the top: views, time zone, theme, help and signing out.

import { troubleOf } from '../cluster/view.js';
import { fill, h } from '../lib/dom.js';
import { currentEngineer, isSignedIn } from '../lib/session.js';
import { recall, remember } from '../lib/stored.js';
import { isUTC, setUTC, zoneName } from '../lib/time.js';
import { button, iconButton } from '../lib/widgets.js';
import { showHelp } from './help.js';
import { leave } from './signin.js';
import { follower, go, link, state } from './state.js';

/** @import {Cluster} from '../lib/types.js' */

const root = document.documentElement;
const prefersDark = matchMedia('(prefers-color-scheme: dark)');

/** Choosing the system's own theme goes back to following it. */
function switchTheme() {
  const dark = !(root.dataset.theme ? root.dataset.theme === 'dark' : prefersDark.matches);
  root.dataset.theme = dark === prefersDark.matches ? '' : dark ? 'dark' : 'light';
  remember('theme', root.dataset.theme);
}

export class Header {
  #health = h('span', 'dot');
  #tabs = [this.#tab('search', 'Search'), this.#tab('cluster', 'Cluster'), this.#tab('alerts', 'Alerts')];
  #zone = h('button', { type: 'button', class: 'button quiet zone' });
  #signOut = button('Sign out', leave, { icon: 'leave', class: 'quiet collapses' });

  /** @param {() => void} onZoneChange */
  constructor(onZoneChange) {
    root.dataset.theme = recall('theme', '');
    this.#tabs[1].append(this.#health);
    this.#zone.addEventListener('click', () => {
      setUTC(!isUTC());
      this.update();
      onZoneChange();
    });
    this.element = h('header', 'top',
      h('a', { class: 'brand', href: './' }, h('img', { src: 'assets/images/logo.svg', alt: '' }), h('span', {}, 'Shardlight')),
      h('nav', {}, this.#tabs),
      this.#zone, iconButton('theme', 'Switch between light and dark', switchTheme), iconButton('help', 'Help (?)', showHelp), this.#signOut);
  }

  /**
   * @param {string} view
   * @param {string} label
   */
  #tab(view, label) {
    return h('a', { 'data-view': view, onclick: follower(() => go({ view })) }, label);
  }

  update() {
    for (const tab of this.#tabs) {
      tab.href = link({ view: tab.dataset.view });
      tab.ariaCurrent = tab.dataset.view === state.view ? 'page' : null;
    }
    fill(this.#zone, !isUTC() && h('span', 'label', 'Local time,'), zoneName());
    this.#zone.title = `Show times in ${isUTC() ? 'local time' : 'UTC'}`;
    this.#signOut.hidden = !isSignedIn();
    this.#signOut.title = currentEngineer() && `Signed in as ${currentEngineer()}`;
  }

  /** @param {Cluster | null} cluster null if it cannot be read */
  showHealth(cluster) {
    const [tone, title] = cluster ? troubleOf(cluster) : ['', 'Health unknown'];
    this.#health.className = `dot ${tone}`;
    this.#tabs[1].title = title;
  }
}
