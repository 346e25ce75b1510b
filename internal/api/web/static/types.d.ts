// What the page reads from and sends to a node. Times are Unix milliseconds.

export type Figure = number | "NaN" | "Infinity" | "-Infinity";

export type Tone = "" | "good" | "warn" | "bad";

export interface Correction {
  id: string;
  kind: string;
  machine: string;
  machines: number;
  reason?: string;
  by?: string;
}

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
  good_enough?: boolean[];
  /** The page's own mark: the figures are those of the declared machines, and others may have run. */
  partial?: boolean;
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
  target?: string;
  limits_broken?: boolean;
  gaps?: { first: number; last: number; from: number; to: number }[];
  tails?: { from: number; to?: number }[];
}

/** The counts are absent if any group is unavailable. */
export interface Answer extends Counts {
  metric: string;
  from: number;
  to: number;
  /** An answer has a step, or else a calendar and edges. */
  step?: string;
  calendar?: string;
  edges?: number[];
  then?: string;
  over?: string;
  across: string;
  sites?: string[];
  corrections?: Correction[];
  complete: boolean;
  good_enough?: boolean;
  series: Series[];
  source_count: number;
  sources?: Report[];
  warnings?: string[];
  unavailable?: { labels: Record<string, string> }[];
}

export interface EvaluatedSeries {
  labels: Record<string, string>;
  /** NaN unless the point is certainly in the result and has one known value. */
  value: Figure[];
  lower: Figure[];
  upper: Figure[];
  presence: ("certain" | "possible" | "absent")[];
  missing: number[];
  estimate?: Figure[];
  good_enough?: boolean[];
}

export interface Evaluation {
  expr: string;
  times: number[];
  age?: string;
  exact: boolean;
  good_enough?: boolean;
  series: EvaluatedSeries[];
  sites?: string[];
  corrections?: Correction[];
  warnings?: string[];
  infos?: string[];
}

export type Shares = { sources: number; seconds: number } &
  Record<"reporting" | "off" | "lost" | "unknown" | "coverage" | "may_fill" | "given_up", Figure>;

export type Narrowing = Record<"lower_rises" | "upper_falls", Figure>;

export interface Availability {
  metric: string;
  from: number;
  to: number;
  complete: boolean;
  sites?: string[];
  corrections?: Correction[];
  warnings?: string[];
  total: Shares;
  groups: (Shares & Narrowing & { labels: Record<string, string>; silent: number })[];
  silent_for: string;
  silent: (Narrowing & { machine: string; target?: string; site: string; since: number })[];
}

export interface Cluster {
  nodes: { name: string; state: string; zone?: string; reason?: string; bytes?: number }[];
  shards: {
    id: number;
    sites: string[] | null;
    replicas: string[];
    short?: string[];
    stopped?: boolean;
    move?: { from: string; to: string; progress: number };
  }[];
  horizon?: number;
}

/** Buckets of one length, or between edges. */
export interface Timeline {
  from: number;
  to: number;
  step?: number;
  edges?: number[];
}

/** The columns that a series is drawn from: counts for a query's, and presence for an expression's. */
export type Drawn = Pick<Series, "observed" | "lower" | "upper"> &
  Partial<Pick<Series, "stored" | "missing" | "in_tail">> & { presence?: string[] };

/** A series as a chart shows it. */
export interface Line {
  key: string;
  /** The lines of the highest rank are shown first. */
  rank: number;
  metric: string;
  name: string;
  note: string;
  drawn: Drawn;
  /** Describes a bucket. The first string says what is known of its value. */
  cell(i: number): string[];
}

export interface Plot {
  timeline: Timeline;
  when(i: number): string;
  lines: Line[];
}

/** A CSV file. */
export interface Sheet {
  name: string;
  parts: string[];
}

/** What the answer's panel shows, whatever the kind of question. */
export interface Outcome {
  tone: Tone;
  verdict: string;
  totals: string;
  notes?: string[];
  lacksHolds?: boolean;
  asked?: string;
  plot?: Plot;
  tables?: HTMLElement[];
  csv?(): Sheet;
  why?(): Promise<Why[]>;
}

export interface Why {
  metric: string;
  causes: { share: number; machine_count: number; sites: string[]; machines: string[]; what: string; who: string; mend: string }[];
}

export interface ChartRequest extends Timeline {
  tz: string;
  width: number;
  height: number;
  scale: [number, number];
  series: Drawn;
  others: Drawn[];
}

export interface Chart {
  svg: string;
  left: number;
  right: number;
}

declare global {
  var trustedTypes: { createPolicy<Rules>(name: string, rules: Rules & { createHTML(input: string): string }): Rules } | undefined;
}
