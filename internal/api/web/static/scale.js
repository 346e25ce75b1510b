// The values that a chart's scale must reach.

/**
 * Gives the least and the greatest of zero and some series' finite figures.
 *
 * A last bucket that is still filling has a band so wide that it would flatten all the others. That
 * band may run off the chart, as long as some of it shows.
 * @param {import("./types.js").Drawn[]} all
 * @returns {[number, number]}
 */
export function scaleOf(all) {
  let [least, greatest] = [0, 0];
  for (const s of all) {
    let [low, high] = [Infinity, -Infinity];
    s.observed.forEach((observed, i) => {
      const [lower, upper] = [Number(s.lower[i]), Number(s.upper[i])];
      const filling = i === s.observed.length - 1 && s.in_tail?.[i];
      if (filling && low <= high && lower <= high && upper >= low) return;
      for (const v of [Number(observed), lower, upper]) {
        if (Number.isFinite(v)) [low, high] = [Math.min(low, v), Math.max(high, v)];
      }
    });
    [least, greatest] = [Math.min(least, low), Math.max(greatest, high)];
  }
  return [least, greatest];
}
