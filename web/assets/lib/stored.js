// What the browser remembers between visits.

const prefix = 'shardlight.';

/**
 * @template T
 * @param {string} name
 * @param {T} fallback
 * @returns {T}
 */
export function recall(name, fallback) {
  try {
    return JSON.parse(sessionStorage.getItem(prefix + name) ?? localStorage.getItem(prefix + name) ?? 'null') ?? fallback;
  } catch {
    return fallback; // storage is switched off
  }
}

/**
 * @param {string} name
 * @param {unknown} value null forgets
 * @param {'device' | 'tab'} [scope]
 */
export function remember(name, value, scope = 'device') {
  try {
    for (const storage of [sessionStorage, localStorage]) storage.removeItem(prefix + name);
    if (value !== null) (scope === 'tab' ? sessionStorage : localStorage).setItem(prefix + name, JSON.stringify(value));
  } catch {
    // The page works without storage, and only forgets.
  }
}

/**
 * Whether what recall finds will outlast this tab.
 * @param {string} name
 */
export function isOnDevice(name) {
  try {
    return sessionStorage.getItem(prefix + name) === null && localStorage.getItem(prefix + name) !== null;
  } catch {
    return false;
  }
}
