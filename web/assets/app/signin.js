// Asks for a token when the gateway wants one.

import { ask, messageOf, Refusal, session } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { dropRefusedToken, hasToken, setToken, tokenWasRefused } from '../lib/session.js';
import { dialog } from '../lib/widgets.js';

/** @param {() => void} onSignedIn */
export function signInOnDemand(onSignedIn) {
  session.addEventListener('unauthorized', () => {
    if (document.querySelector('dialog.sign-in')) return;
    if (hasToken()) dropRefusedToken();
    else showSignIn(onSignedIn);
  });
}

/** @param {() => void} onSignedIn */
function showSignIn(onSignedIn) {
  const token = h('input', { type: 'password', name: 'token', autocomplete: 'current-password', required: true, spellcheck: 'false' });
  const keep = h('input', { type: 'checkbox' });
  const problem = h('p', { class: 'problem-text', role: 'alert' }, tokenWasRefused && 'The gateway no longer accepts your token.');

  const onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    try {
      if (!/^[!-~]+$/.test(token.value.trim())) throw new Error('A token is one word of ASCII characters.');
      setToken(token.value.trim(), keep.checked ? 'device' : 'tab');
      await ask('parse', { q: '*' });
      box.close();
      onSignedIn();
    } catch (error) {
      setToken('', 'tab');
      fill(problem, error instanceof Refusal && error.status === 401 ? 'The gateway does not accept this token.' : messageOf(error));
      token.select();
    }
  };
  const box = dialog('Sign in', 'narrow sign-in', h('form', { class: 'stack', onsubmit },
    h('p', 'muted', 'This cluster needs a token that may search. Its operator makes one with ', h('code', {}, 'shardlight token'), '.'),
    h('label', 'stack tight', 'Token', token),
    h('label', 'inline', keep, 'Remember it on this device'),
    problem,
    h('button', 'button primary', 'Sign in')));
  token.focus();
}
