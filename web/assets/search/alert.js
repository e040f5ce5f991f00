// Spells the Prometheus scrape job and rules that alert on the present query.

import { link, state } from '../app/state.js';
import { h } from '../lib/dom.js';
import { safeJSON } from '../lib/text.js';
import { parseDuration } from '../lib/time.js';
import { button, copy, dialog } from '../lib/widgets.js';

/** A scrape covers this much, unless the page's own range ends now. */
const usualRange = '5m';

/**
 * Names the job after its query, so that two alerts in one Prometheus stay apart.
 * @param {string} q
 */
function jobName(q) {
  let hash = 0;
  for (let i = 0; i < q.length; i++) hash = (Math.imul(hash, 31) + q.charCodeAt(i)) >>> 0;
  return `logs-${hash.toString(36)}`;
}

/**
 * Every text goes in as JSON, which YAML reads as one string whatever it holds.
 * @param {string} q
 * @param {string} from
 */
function scrapeJob(q, from) {
  const secure = location.protocol === 'https:';
  return `scrape_configs:
  - job_name: ${jobName(q)}
    scrape_interval: 30s
    scrape_timeout: 10s
    metrics_path: ${safeJSON(new URL('api/v1/probe', location.href).pathname)}
    params:
      q: [${safeJSON(q)}]
      from: [${safeJSON(from)}]
      timeout: [8s]
${secure ? `    scheme: https
    authorization: {credentials_file: search.token}
    tls_config: {ca_file: ca.pem, server_name: localhost}
` : ''}    static_configs:
      - targets: [${safeJSON(location.host)}]
`;
}

/**
 * Prometheus reads annotations as templates. The query reaches them only inside the link, where its braces are escaped.
 * @param {string} q
 * @param {string} from
 * @param {string} lines the query less its stats stage
 */
function rules(q, from, lines) {
  const job = jobName(q);
  const back = link({ view: 'search', q: lines, from, to: '', live: '', show: '', step: '', line: '', around: '' });
  return `groups:
  - name: ${job}
    rules:
      - alert: LogsMatch
        expr: shardlight_query_value{job="${job}"} > 0 # Set your threshold here.
        annotations:
          summary: "{{ $labels.function }} is {{ $value }} over the last ${from}"
          lines: ${safeJSON(back)}
      - alert: LogQueryFails
        expr: up{job="${job}"} == 0
        for: 2m
        annotations:
          summary: "The query {{ $labels.job }} has no complete answer, so its alerts cannot fire"
`;
}

/**
 * @param {string} title
 * @param {string} what is copied
 * @param {string} text
 */
const block = (title, what, text) => h('section', {},
  h('div', 'inline', h('h3', {}, title), button(`Copy ${what}`, () => copy(text, what), { icon: 'copy', class: 'small' })),
  h('pre', { tabindex: 0 }, text));

/** @param {boolean} hasStats whether the query ends with a stats stage */
function showAlert(hasStats) {
  const q = state.q.trim() || '*';
  const from = state.to === '' && parseDuration(state.from) > 0 ? state.from : usualRange;
  const lines = hasStats ? /^(.*)(?:^|\s)\|\s+stats\s/s.exec(q)?.[1].trim() ?? q : q;
  dialog('Alert on this query', 'stack-body alert-recipe',
    h('p', {}, 'Prometheus runs the query at each scrape. An answer that is not complete fails the scrape, so the second rule pages for missing shards.'),
    block('For prometheus.yml', 'the scrape job', scrapeJob(q, from)),
    block('For a rule file', 'the rules', rules(q, from, lines)));
}

/** @param {boolean} hasStats */
export const alertButton = (hasStats) => button('Alert', () => showAlert(hasStats), { icon: 'bell', class: 'quiet collapses', title: 'Alert on this query, with Prometheus' });
