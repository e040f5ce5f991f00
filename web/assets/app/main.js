// Starts the page.

import { ClusterView } from '../cluster/view.js';
import { everyRead } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { SearchView } from '../search/view.js';
import { Header } from './header.js';
import { showHelp } from './help.js';
import { learnWhoIsSignedIn, signInOnDemand } from './signin.js';
import { onChange, state } from './state.js';

const search = new SearchView(() => cluster.watch());
const header = new Header(() => search.redraw());
/** @type {ClusterView} */
const cluster = new ClusterView((status) => {
  header.showHealth(status);
  if (status) search.datasets.offer((status.datasets ?? []).map(({ name }) => name));
});
document.body.append(header.element, h('main', {}, search.element, cluster.element));

/** @param {Set<string>} [changed] absent for everything */
function show(changed) {
  const onCluster = state.view === 'cluster';
  fill(/** @type {Element} */ (document.querySelector('title')), onCluster ? 'Cluster · ' : state.q && `${state.q} · `, 'Shardlight');
  header.update();
  everyRead.dataset = state.dataset;
  search.datasets.update();
  search.element.hidden = onCluster;
  cluster.element.hidden = !onCluster;
  if (!changed || changed.has('view')) cluster.watch();
  if (!onCluster) search.update(changed);
}

addEventListener('keydown', (event) => {
  const typing = event.target instanceof Element && event.target.matches('input, textarea, select');
  if (typing || event.ctrlKey || event.metaKey || event.altKey || document.querySelector('dialog[open], .menu:popover-open')) return;
  if (event.key === '?') showHelp();
  else if (state.view === 'cluster' || !search.handleKey(event)) return;
  event.preventDefault();
});

// A hidden page asks nothing, so its token may have been revoked, and the cluster may have changed.
document.addEventListener('visibilitychange', () => document.hidden || cluster.watch());

signInOnDemand(() => {
  search.forget();
  show();
});
learnWhoIsSignedIn().then(() => header.update());
onChange(show);
show();
