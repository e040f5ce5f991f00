// The query language and the keys, on one sheet.

import { h } from '../lib/dom.js';
import { dialog } from '../lib/widgets.js';
import { clauses, functions, stages } from '../search/stage-list.js';

const sentence = (/** @type {string} */ note) => `${note[0].toUpperCase()}${note.slice(1)}.`;

const syntax = [
  ['88-4123', 'That text between word boundaries, in the message or any field. Paste IDs and URLs as they are.'],
  ['"connection reset"', 'Text with spaces. Letter case is ignored.'],
  ['level:error', 'The same, in one field.'],
  ['host=web-17  level!=info', 'A field’s whole value, in any letter case; its opposite.'],
  ['host:=web-17', 'A field’s whole value, exactly.'],
  ['time*  *out*  host:web-*-prod', 'A word’s start; any substring; a pattern.'],
  ['/5\\d\\d ms/', 'An RE2 expression.'],
  ['status>=500  took>2s', 'A field read as a number or a duration. Also <, <= and 500..599.'],
  ['trace_id:*', 'The field is present.'],
  ['a b   a OR b', 'Both; either. Group with ( ).'],
  ['-a   NOT a', 'Lines without it.'],
  ['pattern("order <#> left <_>")', 'The lines of a pattern. <#> is a number or an ID, <_> any word, and <...> the rest.'],
  ...stages.map(({ form, note }) => [`a | ${form}`, sentence(note)]),
  ...clauses.map(({ form, note }) => [form, sentence(note)]),
  [functions.map(({ form }) => form).join('  '), 'The functions of stats.'],
];

const keys = [
  ['/', 'Edit the query'], ['Tab', 'Complete a field, value or stage'], ['r', 'Search again'], ['t', 'Choose the time range'],
  ['[ ]', 'Earlier, later'], ['z', 'Zoom out'], ['j k', 'Next, previous line'], ['c', 'Lines around the open line'], ['w', 'Its whole trace'],
  ['g', 'Group the lines by pattern'], ['d', 'What is different in this range'], ['s', 'Save a search, or open one'],
  ['l', 'Start or stop live tail'], ['p', 'Pause or resume it'], ['f', 'Show the fan-out'], ['Esc', 'Close'],
];

export function showHelp() {
  dialog('Help', 'help',
    h('section', {}, h('h3', {}, 'Queries'),
      h('dl', {}, syntax.flatMap(([form, meaning]) => [h('dt', {}, h('code', {}, form)), h('dd', {}, meaning)]))),
    h('section', {}, h('h3', {}, 'Keys'),
      h('dl', {}, keys.flatMap(([names, meaning]) => [h('dt', {}, names.split(' ').map((name) => h('kbd', {}, name))), h('dd', {}, meaning)])),
      h('p', {}, h('a', { href: 'api/v1/openapi.yaml' }, 'The API’s OpenAPI description'))));
}
