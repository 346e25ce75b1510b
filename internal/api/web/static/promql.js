// What the page needs to know of an expression's text.

const strings = /"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`[^`]*`|#.*/g;
const aggregation = /\b(?:sum|avg|count|min|max|group|stddev|stdvar|quantile)\s*(?=\(|by\b|without\b)/i;

/**
 * Gives the labels after "by" in an expression's first aggregation, which no other encloses. Quoted names are left out.
 * @param {string} expr
 */
export function outerGrouping(expr) {
  const text = expr.replace(strings, "");
  const found = aggregation.exec(text);
  if (!found) return [];
  let at = found.index + found[0].length;
  // The labels may also follow the operand.
  for (let depth = 0; at < text.length && (depth > 0 || text[at] === "("); at++) {
    depth += Number(text[at] === "(") - Number(text[at] === ")");
  }
  return /^\s*by\s*\(([^)]*)\)/i.exec(text.slice(at))?.[1].match(/\w+/g) ?? [];
}
