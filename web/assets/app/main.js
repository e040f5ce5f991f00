// Starts the page.

import { AlertsView } from '../alerts/view.js';
import { ClusterView } from '../cluster/view.js';
import { chosen } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { followLinkedGroup, linkedGroup } from '../search/counted.js';
import { SearchView } from '../search/view.js';
import { Header } from './header.js';
import { showHelp } from './help.js';
import { ignoredNotice } from './ignored.js';
import { learnWhoIsSignedIn, signInOnDemand } from './signin.js';
import { onChange, state } from './state.js';

const search = new SearchView(() => cluster.watch());
const header = new Header(() => search.redraw());
/** @type {ClusterView} */
const cluster = new ClusterView((status) => {
  header.showHealth(status);
  if (!status) return;
  search.datasets.offer((status.datasets ?? []).map(({ name }) => name));
  search.clusters.offer(status);
});
const alerts = new AlertsView();
document.body.append(header.element, ...ignoredNotice(), h('main', {}, search.element, cluster.element, alerts.element));

/** @param {Set<string>} [changed] absent for everything */
function show(changed) {
  const onCluster = state.view === 'cluster', onAlerts = state.view === 'alerts';
  fill(/** @type {Element} */ (document.querySelector('title')), onCluster ? 'Cluster · ' : onAlerts ? 'Alerts · ' : state.q && `${state.q} · `, 'Shardlight');
  header.update();
  chosen.dataset = state.dataset;
  chosen.cluster = state.cluster;
  chosen.subquery_range = state.within;
  search.datasets.update();
  search.clusters.update();
  search.element.hidden = onCluster || onAlerts;
  alerts.element.hidden = !onAlerts;
  alerts.watch();
  cluster.element.hidden = !onCluster;
  if (!changed || changed.has('view')) cluster.watch();
  if (!search.element.hidden) search.update(changed);
}

addEventListener('keydown', (event) => {
  const typing = event.target instanceof Element && event.target.matches('input, textarea, select');
  if (typing || event.ctrlKey || event.metaKey || event.altKey || document.querySelector('dialog[open], .menu:popover-open')) return;
  if (event.key === '?') showHelp();
  else if (search.element.hidden || !search.handleKey(event)) return;
  event.preventDefault();
});

// A hidden page asks nothing, so its token may have been revoked, and the cluster may have changed.
document.addEventListener('visibilitychange', () => document.hidden || cluster.watch());

async function begin() {
  if (linkedGroup()) {
    alerts.element.hidden = cluster.element.hidden = true;
    await followLinkedGroup();
  }
  show();
}

signInOnDemand(() => {
  search.forget();
  begin();
});
learnWhoIsSignedIn().then(() => header.update());
onChange(show);
begin();
