// The token or the sign-in, and making sure that no lines stay in sight once it has gone.

import { recall, remember } from './stored.js';

/** Signing out changes this mark, which ends every tab's token, even that of a tab which is away. */
const signOutMark = () => recall('signed-out', '');

const stored = () => (recall('token-mark', '') === signOutMark() ? recall('token', '') : '');

let token = stored();

export const currentToken = () => token;

/** Who is signed in through the provider. The cookie that says so is out of the page's sight. */
let engineer = '';

export const currentEngineer = () => engineer;

/** @param {string} name */
export function setEngineer(name) {
  engineer = name;
}

export const isSignedIn = () => token !== '' || engineer !== '';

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
  token = engineer = '';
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

/** Starts again with no lines, after the gateway has refused a token or a sign-in that it once took. */
export function dropRefusedToken() {
  if (stored() === token) setToken('', 'tab'); // another tab may have stored a better one
  remember('token-refused', engineer ? 'Your sign-in has ended.' : 'The gateway no longer accepts your token.', 'tab');
  restart(true);
}

/** Why dropRefusedToken started this page, if it did. */
export const whyRefused = recall('token-refused', '');
remember('token-refused', null);

addEventListener('storage', (event) => event.key?.endsWith('signed-out') && isSignedIn() && restart(false));
addEventListener('pageshow', (event) => event.persisted && (engineer || stored() !== token || !document.body.firstChild) && restart(true));
