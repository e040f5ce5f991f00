// The token, and making sure that no lines stay in sight once it has gone.

import { recall, remember } from './stored.js';

/** Signing out changes this mark, which ends every tab's token, even that of a tab which is away. */
const signOutMark = () => recall('signed-out', '');

const stored = () => (recall('token-mark', '') === signOutMark() ? recall('token', '') : '');

let token = stored();

export const currentToken = () => token;

export const hasToken = () => token !== '';

/**
 * @param {string} value empty for none
 * @param {'device' | 'tab'} scope
 */
export function setToken(value, scope) {
  token = value;
  remember('token', value || null, scope);
  remember('token-mark', value ? signOutMark() : null, scope);
}

/**
 * Drops everything that the page has loaded. The browser may keep this page for Back, so it is emptied first.
 * @param {boolean} keepAddress
 */
function restart(keepAddress) {
  token = '';
  document.body.replaceChildren();
  if (keepAddress) location.reload();
  else location.replace(location.pathname);
}

export function signOut() {
  setToken('', 'tab');
  remember('history', null);
  remember('signed-out', `${Date.now()} ${Math.random()}`);
  restart(false);
}

/** Starts again with no lines, after the gateway has refused a token that it once took. */
export function dropRefusedToken() {
  if (stored() === token) setToken('', 'tab'); // another tab may have stored a better one
  remember('token-refused', true, 'tab');
  restart(true);
}

/** Whether this page was started by dropRefusedToken. */
export const tokenWasRefused = recall('token-refused', false);
remember('token-refused', null);

addEventListener('storage', (event) => event.key?.endsWith('signed-out') && hasToken() && restart(false));
addEventListener('pageshow', (event) => event.persisted && (stored() !== token || !document.body.firstChild) && restart(true));
