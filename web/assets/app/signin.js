// Signing in, through the provider or with a token, and signing out.

import { ask, messageOf, Refusal, session } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { currentEngineer, currentToken, dropRefusedToken, forgetPersonal, reader, setEngineer, setToken, signOut, whyRefused } from '../lib/session.js';
import { dialog, toast } from '../lib/widgets.js';
import { claimEntry, keepForReturn, signInAddress } from './state.js';

export async function learnWhoIsSignedIn() {
  const token = currentToken(), me = await ask('me', null).catch((error) => error);
  if (token !== currentToken()) return;
  // Without the name there is no way to sign out, so a gateway that is away or starting is asked again.
  if (me instanceof Error && !(me instanceof Refusal && me.status < 500)) {
    await new Promise((resolve) => setTimeout(resolve, 5000));
    await learnWhoIsSignedIn();
  } else if (me.status !== 401) {
    setEngineer(me.signed_in && !token ? me.name : '');
    claimEntry();
  }
}

/** Only the gateway can remove the cookie. Any reply of its own does so, even one that says control is down. */
export async function leave() {
  if (currentEngineer()) {
    await ask('signout', {}).catch(() => {});
    const me = await fetch('api/v1/me', { headers: { 'X-Requested-With': 'shardlight' } }).catch(() => null);
    if (me?.status !== 401) {
      const notice = toast('You are still signed in: the gateway cannot be reached.');
      setTimeout(() => notice.remove(), 8000);
      return;
    }
  }
  signOut();
}

/** @param {() => void} onSignedIn */
export function signInOnDemand(onSignedIn) {
  session.addEventListener('unauthorized', () => {
    if (document.querySelector('dialog.sign-in')) return;
    forgetPersonal();
    if (reader()) dropRefusedToken();
    else showSignIn(onSignedIn);
  });
}

/** @param {() => void} onSignedIn */
function showSignIn(onSignedIn) {
  const token = h('input', { type: 'password', name: 'token', autocomplete: 'current-password', required: true, spellcheck: 'false' });
  const keep = h('input', { type: 'checkbox' });
  const problem = h('p', { class: 'problem-text', role: 'alert' }, whyRefused);

  const onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    try {
      if (!/^[!-~]+$/.test(token.value.trim())) throw new Error('A token is one word of ASCII characters.');
      setToken(token.value.trim(), keep.checked ? 'device' : 'tab');
      await ask('parse', { q: '*' });
      setEngineer('');
      claimEntry();
      box.close();
      onSignedIn();
    } catch (error) {
      setToken('', 'tab');
      fill(problem, error instanceof Refusal && error.status === 401 ? 'The gateway does not accept this token.' : messageOf(error));
      token.select();
    }
  };
  const intro = h('p', 'muted', 'This cluster needs a token that may search. Its operator makes one with ', h('code', {}, 'shardlight token'), '.');
  const submit = h('button', 'button primary', 'Sign in');
  const box = dialog('Sign in', 'narrow sign-in', h('form', { class: 'stack', onsubmit },
    intro,
    h('label', 'stack tight', 'Token', token),
    h('label', 'inline', keep, 'Remember it on this device'),
    problem,
    submit));
  token.focus();

  fetch('api/v1/signin/offer').then((reply) => reply.json()).then(({ provider, page }) => {
    if (!provider) return;
    const go = h('a', { class: 'button primary', href: signInAddress(page), onclick: keepForReturn }, `Sign in with ${provider}`);
    intro.before(go);
    fill(intro, 'Or use a token, which works while the provider is down.');
    submit.classList.remove('primary');
    fill(submit, 'Use the token');
    if (!token.value) go.focus();
  }, () => {}); // A token can still be given.
}
