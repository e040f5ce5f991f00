// The token or the sign-in, and making sure that nothing of its reader stays once it has gone.

import { isOnDevice, recall, remember } from './stored.js';
import { digest } from './text.js';

/** Signing out changes this mark, which ends every tab's token, even that of a tab which is away. */
const signOutMark = () => recall('signed-out', '');

const stored = () => (recall('token-mark', '') === signOutMark() ? recall('token', '') : '');

let token = stored();

export const currentToken = () => token;

/** Who is signed in through the provider. The cookie that says so is out of the page's sight. */
let engineer = '';

export const currentEngineer = () => engineer;

export const isSignedIn = () => token !== '' || engineer !== '';

/** Who was signed in through the provider when the browser last knew. */
let lastEngineer = recall('engineer', '');

/** Whose queries these are, until the gateway says otherwise. It is empty if nobody has signed in. */
export const reader = () => (token ? `token ${digest(token)}` : lastEngineer && `engineer ${lastEngineer}`);

/** @typedef {'history' | 'open-fields' | 'clusters'} Personal What is remembered for one reader, and for no longer than their token or sign-in. */

export function forgetPersonal() {
  for (const name of ['history', 'open-fields', 'clusters']) remember(name, null);
}

/**
 * @param {Personal} name
 * @param {string[]} fallback
 * @returns {string[]}
 */
export function recallPersonal(name, fallback) {
  const { owner, value } = recall(name, { owner: '', value: fallback });
  return owner === reader() ? value : fallback;
}

/** Whether the gateway has said who the reader is. */
let known = false;
/** Whether the page is on its way out, when a late answer must leave nothing behind. */
let restarting = false;

/**
 * @param {Personal} name
 * @param {string[]} value
 */
export function rememberPersonal(name, value) {
  if (!restarting) remember(name, { owner: reader(), value }, (token ? isOnDevice('token') : known || isOnDevice(name)) ? 'device' : 'tab');
}

/**
 * Takes the gateway's word on who is reading.
 * @param {string} name of the engineer, or empty for a token or a cluster that needs none
 */
export function setEngineer(name) {
  const before = reader(), left = recall('left-at', { owner: '', address: '' });
  known = true;
  engineer = name;
  remember('left-at', null);
  if (token) return;
  if (name !== lastEngineer) remember('engineer', name || null);
  lastEngineer = name;
  if (before !== '' && before !== reader()) {
    forgetPersonal();
    restart(true);
  } else if (left.address && left.owner === reader() && !location.search && !location.hash) {
    history.replaceState(null, '', left.address);
    restart(true);
  }
}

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
  token = engineer = lastEngineer = '';
  restarting = true;
  document.body.replaceChildren();
  if (keepAddress) location.reload();
  else location.replace(location.pathname);
}

export function signOut() {
  setToken('', 'tab');
  forgetPersonal();
  remember('engineer', null);
  remember('signed-out', `${Date.now()} ${Math.random()}`);
  restart(false);
}

/** Starts again with no lines, after the gateway has refused a token or a sign-in that it once took. */
export function dropRefusedToken() {
  const hadToken = token !== '';
  // A sign-in ends every day, so its view is kept for the same engineer's next one.
  if (!hadToken) remember('left-at', { owner: reader(), address: location.search + location.hash }, 'tab');
  if (stored() === token) setToken('', 'tab'); // another tab may have stored a better one
  remember('token-refused', hadToken ? 'The gateway no longer accepts your token.' : 'Your sign-in has ended.', 'tab');
  remember('engineer', null);
  restart(true);
}

/** Why dropRefusedToken started this page, if it did. */
export const whyRefused = recall('token-refused', '');
remember('token-refused', null);

addEventListener('storage', (event) => event.key?.endsWith('signed-out') && isSignedIn() && restart(false));
addEventListener('storage', (event) => event.key?.endsWith('.engineer') && engineer && event.newValue && event.newValue !== JSON.stringify(engineer) && restart(false));
addEventListener('pageshow', (event) => event.persisted && (engineer || stored() !== token || !document.body.firstChild) && restart(true));
