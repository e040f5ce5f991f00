// Writes a rule's labels or annotations as lines of "name: value", and reads them back.

/** A value that a line would not keep as it is goes in quotes. @param {Record<string, string>} [texts] */
export const writeTexts = (texts = {}) => Object.entries(texts)
  .map(([name, value]) => `${name}: ${/^["\s]|\s$|\p{Cc}/u.test(value) ? JSON.stringify(value) : value}`).join('\n');

/** Returns the JSON that the API takes. @param {string} lines */
export function readTexts(lines) {
  const texts = new Map();
  for (const line of lines.split('\n').filter((each) => each.trim())) {
    const [, name, value] = /^\s*([^:=]*?)\s*[:=]\s*(.*?)\s*$/s.exec(line) ?? [];
    if (!name || texts.has(name)) throw new Error(`“${line}” needs a name of its own, a colon and a value.`);
    try {
      texts.set(name, value.startsWith('"') ? JSON.parse(value) : value);
    } catch {
      texts.set(name, value);
    }
  }
  return JSON.stringify(Object.fromEntries(texts));
}
