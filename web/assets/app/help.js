// The query language and the keys, on one sheet.

import { h } from '../lib/dom.js';
import { dialog } from '../lib/widgets.js';

const syntax = [
  ['88-4123', 'That text between word boundaries, in the message or any field. Paste IDs and URLs as they are.'],
  ['"connection reset"', 'Text with spaces. Letter case is ignored.'],
  ['level:error', 'The same, in one field.'],
  ['host:=web-17', 'A field’s whole value, exactly.'],
  ['time*  *out*', 'A word’s start; any substring.'],
  ['/5\\d\\d ms/', 'An RE2 expression.'],
  ['status:>=500', 'A field read as a number. Also >, < and <=.'],
  ['trace_id:*', 'The field is present.'],
  ['a b   a OR b', 'Both; either. Group with ( ).'],
  ['-a   NOT a', 'Lines without it.'],
];

const keys = [
  ['/', 'Edit the query'], ['Tab', 'Complete a field or value'], ['r', 'Search again'], ['t', 'Choose the time range'],
  ['[ ]', 'Earlier, later'], ['z', 'Zoom out'], ['j k', 'Next, previous line'], ['c', 'Lines around the open line'],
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
