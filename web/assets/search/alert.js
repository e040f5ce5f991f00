// Offers an alert rule for the present query, and spells the scrape job and rules with which Prometheus would do the same.

import { ruleEditor } from '../alerts/editor.js';
import { newRule } from '../alerts/view.js';
import { go, link, state, typedQuery } from '../app/state.js';
import { ask, messageOf, Refusal } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { equals, spellName } from '../lib/filters.js';
import { digest, safeJSON } from '../lib/text.js';
import { day, parseDuration, resolve, second } from '../lib/time.js';
import { button, copy, dialog } from '../lib/widgets.js';
import { stepMS } from './steps.js';

/** @import {Hint} from '../lib/types.js' */
/** @typedef {{field: string, label: string}} Group A field of by, and its label in a probe's series. */

/** An alert covers this much, if the page's range does not say. */
const usualRange = '5m';

/**
 * Names the job after its query, datasets, clusters and range, so that two alerts in one Prometheus stay apart.
 * @param {string} q
 * @param {string} from
 */
const jobName = (q, from) => `logs-${digest(q + state.dataset + state.cluster)}-${from}`;

/**
 * Every text goes in as JSON, which YAML reads as one string whatever it holds.
 * @param {string} q
 * @param {string} from
 */
function scrapeJob(q, from) {
  const secure = location.protocol === 'https:';
  // The ranges of two scrapes overlap, as those of a rule's runs do, or the lines between them would never be counted.
  const intervalSeconds = Math.min(Math.max(Math.floor(parseDuration(from) / second / 2), 1), 30), timeoutSeconds = Math.min(intervalSeconds, 10);
  return `scrape_configs:
  - job_name: ${jobName(q, from)}
    scrape_interval: ${intervalSeconds}s
    scrape_timeout: ${timeoutSeconds}s
    metrics_path: ${safeJSON(new URL('api/v1/probe', location.href).pathname)}
    params:
      q: [${safeJSON(q)}]
${state.dataset && `      dataset: [${safeJSON(state.dataset)}]\n`}${state.cluster && `      cluster: [${safeJSON(state.cluster)}]\n`}      from: [${safeJSON(from)}]
      timeout: [${timeoutSeconds * 4 / 5}s]
${secure ? `    scheme: https
    authorization: {credentials_file: search.token}
    tls_config: {ca_file: ca.pem, server_name: localhost}
` : ''}    static_configs:
      - targets: [${safeJSON(location.host)}]
`;
}

/**
 * The link to the lines of an alert's group, as a template. Prometheus reads annotations as
 * templates. The query reaches them only inside this link, where its braces are escaped.
 * @param {string} lines the query less its stats stage
 * @param {string} from
 * @param {Group[]} groups
 */
async function linkToLines(lines, from, groups) {
  // Only the parser knows what must stand before further terms. One that ends like this closes any quote or slash that could be open.
  const place = `p${Math.random().toString(36).slice(2)}`, term = `${place}:="/ ]/ ' ’ \` ” "`;
  const q = groups.length === 0 ? lines : (await ask('parse', { q: lines, and: term })).query.slice(0, -term.length) + place;
  const encode = (/** @type {string} */ text) => String(new URLSearchParams({ text })).slice('text='.length);
  // A value that the probe had to quote is not the stored one, so its alert links to all the lines.
  const terms = groups.map(({ field, label }) => `{{ if $labels.quoted }}*{{ else if $labels.${label} }}${encode(`${spellName(field)}${field === 'level' ? '=' : ':='}$`)}` +
    `{{ $labels.${label} | printf "%q" | urlquery }}{{ else }}${encode(`-${spellName(field)}:*`)}{{ end }}`);
  return link({ view: 'search', q, from, to: '', live: '', show: '', step: '', line: '', around: '' }).replace(place, () => terms.join('+'));
}

/**
 * @param {string} job
 * @param {string} from
 * @param {Group[]} groups
 * @param {string} back the link to the lines
 */
function rules(job, from, groups, back) {
  const whose = groups.map(({ label }) => ` ${label}={{ $labels.${label} }}`).join('');
  return `groups:
  - name: ${job}
    rules:
      - alert: LogsMatch
        expr: shardlight_query_value{job="${job}"} > 0 # Set your threshold here.
        annotations:
          summary: "{{ $labels.function }} is {{ $value }} over the last ${from}${whose && ` for${whose}`}"
          lines: ${safeJSON(back)}
      - alert: LogQueryFails
        expr: up{job="${job}"} == 0
        for: 2m
        annotations:
          summary: "The query {{ $labels.job }} has no complete answer, so its alerts cannot fire"
      - alert: LogQueryInDoubt
        expr: max_over_time(shardlight_query_hints{job="${job}"}[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The query {{ $labels.job }} gets a hint, so it may not count what was meant"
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

/** Prometheus puts this before a series' label that has the name of one of its own. */
const scrapedName = (/** @type {string} */ label) => (label === 'job' || label === 'instance' ? `exported_${label}` : label);

/**
 * How long a time each number on show covers, so that a threshold means the same in a rule or a scrape.
 * @param {boolean} stats whether the query has them, and so may have steps
 */
function spanOfNumbers(stats) {
  const { start, end } = resolve(state), step = stats ? stepMS() : 0;
  if (step === 0 && state.to === '' && parseDuration(state.from) > 0) return state.from;
  if (!step && (!stats || !(end - start <= day))) return usualRange;
  const seconds = Math.ceil((step || end - start) / second);
  return seconds % 3600 === 0 ? `${seconds / 3600}h` : seconds % 60 === 0 ? `${seconds / 60}m` : `${seconds}s`;
}

/**
 * A rule reads all its role's datasets, so it is offered for the roles that read just those of the search.
 * @param {string} q
 * @param {string} over
 */
async function offerRule(q, over) {
  /** @type {{roles: string[], reads?: Record<string, string[]>}} */
  const { roles, reads = {} } = await ask('alerts', null);
  const readBy = (/** @type {string} */ role) => reads[role] ?? [];
  const readable = [...new Set(roles.flatMap(readBy))], chosen = [...new Set(state.dataset.split(/[, ]/).filter(Boolean))];
  const searched = chosen.length > 0 ? chosen : readable;
  const fitting = roles.filter((role) => readBy(role).length === searched.length && searched.every((name) => readBy(role).includes(name)));
  const rule = { ...newRule, query: q, over, cluster: state.cluster }, onSaved = () => go({ view: 'alerts' });
  if (fitting.length > 0) return ruleEditor(rule, fitting, onSaved);
  if (chosen.length === 0) return ruleEditor(rule, roles, onSaved, reads);
  return h('p', 'alert-caution', `A rule reads every dataset of its role, and none of your roles reads just ${chosen.join(', ')}. Choose “All datasets”, and put `,
    h('code', {}, `| dataset | where ${chosen.map((name) => equals('dataset', name)).join(' OR ')}`), ' in the query, before any stats.');
}

/** @param {string} q */
async function recipe(q) {
  /** @type {{stats?: boolean, lines?: string, groups?: Group[], reshaped?: boolean, hints?: Hint[]}} */
  const { stats = false, lines = q, groups: named = [], reshaped, hints = [] } = await ask('parse', { q });
  if (hints.length > 0) throw new Refusal(400, { error: `${hints[0].message} To alert on the text as it is, put it in quotes.` });
  const groups = named.map(({ field, label }) => ({ field, label: scrapedName(label) })), from = spanOfNumbers(stats);
  return [
    await offerRule(q, stats || parseDuration(from) <= day ? from : usualRange), // A rule covers a day at most, and only a threshold depends on the range.
    h('h2', {}, 'Or alert from Prometheus'),
    h('p', {}, 'Prometheus runs the query at each scrape. An answer that is not complete fails the scrape, so the second rule pages for missing shards. ',
      'The third warns if the query gets a hint, as of a field that no line has.'),
    block('For prometheus.yml', 'the scrape job', scrapeJob(q, from)),
    block('For a rule file', 'the rules', rules(jobName(q, from), from, groups, await linkToLines(lines, from, reshaped ? [] : groups)))];
}

async function showAlert() {
  go(typedQuery());
  const asked = state.q;
  const content = await recipe(asked.trim() || '*').catch((error) => [
    h('p', {}, h('strong', {}, error instanceof Refusal && error.status === 400 ? 'Correct the query first. An alert would refuse it.' : 'The query could not be checked.')),
    h('p', {}, messageOf(error))]);
  if (state.q === asked && !document.querySelector('dialog.alert-recipe')) dialog('Alert on this query', 'stack-body alert-recipe', ...content);
}

export const alertButton = () => button('Alert', showAlert, { icon: 'bell', class: 'quiet collapses', title: 'Alert on this query' });
