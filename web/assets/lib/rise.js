// The gateway's test for a surging pattern, for the numbers that only the page compares.

/**
 * Whether a count has at least doubled, and by three standard deviations of what chance would give.
 * @param {number} now
 * @param {number} before
 */
export const isRise = (now, before) => now > 0 && now >= 2 * before && (now - before) ** 2 >= 9 * (now + before);
