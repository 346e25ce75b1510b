// What the page reads from and sends to a node. Times are Unix milliseconds.

export type Figure = number | "NaN" | "Infinity" | "-Infinity";

export type Tone = "" | "good" | "warn" | "bad";

export interface Series {
  labels: Record<string, string>;
  observed: Figure[];
  lower: Figure[];
  upper: Figure[];
  stored: number[];
  missing: number[];
  in_tail: number[];
  /** Only a level has one. */
  coverage?: number[];
}

export interface Counts {
  stored: number;
  missing: number;
  in_gaps: number;
  in_tail: number;
}

export interface Report extends Counts {
  machine: string;
  term?: number;
  limits_broken?: boolean;
  gaps?: { first: number; last: number; from: number; to: number }[];
  tails?: { from: number; to?: number }[];
}

/** The counts are absent if any group is unavailable. */
export interface Answer extends Counts {
  metric: string;
  from: number;
  to: number;
  step: string;
  then?: string;
  complete: boolean;
  series: Series[];
  source_count: number;
  sources?: Report[];
  unavailable?: { labels: Record<string, string> }[];
}

export interface Cluster {
  nodes: { name: string; state: string; zone?: string; reason?: string; bytes?: number }[];
  shards: {
    id: number;
    sites: string[] | null;
    replicas: string[];
    short?: string[];
    move?: { from: string; to: string; progress: number };
  }[];
  horizon?: number;
}

export interface ChartRequest {
  from: number;
  to: number;
  step: number;
  width: number;
  height: number;
  series: Series;
}

export interface Chart {
  svg: string;
  left: number;
  right: number;
}

declare global {
  var trustedTypes: { createPolicy<Rules>(name: string, rules: Rules & { createHTML(input: string): string }): Rules } | undefined;
}
