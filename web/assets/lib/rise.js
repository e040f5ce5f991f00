// The gateway's test for a surging pattern, for the numbers that only the page compares.

/**
 * Whether a rate has at least doubled, and by three standard deviations of what chance would give.
 * @param {number} now
 * @param {number} before
 * @param {number} [covered] how long the time of before is, as a share of that of now
 */
export const isRise = (now, before, covered = 1) => now > 0 && covered * now >= 2 * before && (covered * now - before) ** 2 >= 9 * covered * (now + before);
