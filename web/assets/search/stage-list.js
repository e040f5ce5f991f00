// Written by go generate ./web, from the parser's lists.

/** @typedef {{name: string, form: string, note: string, typed: string, closing?: string, on_lines?: boolean, on_rows?: boolean}} Help */

/** @type {Help[]} */
export const stages = [
  {"name":"stats","form":"stats count(), p99(took) by service","note":"a table of counts, sums or percentiles","typed":"stats ","on_lines":true,"on_rows":true},
  {"name":"where","form":"where QUERY","note":"keep the lines or rows that match","typed":"where ","on_lines":true,"on_rows":true},
  {"name":"extract","form":"extract /order (?P\u003corder\u003e\\S+)/","note":"make a field of each named group","typed":"extract /(?P\u003cvalue\u003e","closing":"\\S+)/","on_lines":true},
  {"name":"json","form":"json","note":"make fields of a JSON object","typed":"json ","on_lines":true},
  {"name":"logfmt","form":"logfmt","note":"make fields of key=value","typed":"logfmt ","on_lines":true},
  {"name":"top","form":"top 10","note":"keep the highest groups","typed":"top 10","on_rows":true},
  {"name":"sort","form":"sort by took desc, host","note":"order lines or rows","typed":"sort by ","on_lines":true,"on_rows":true},
  {"name":"limit","form":"limit 10","note":"keep the first lines or rows, or rows per step","typed":"limit 10","on_lines":true,"on_rows":true},
  {"name":"math","form":"math bad / all as ratio","note":"compute with + - * / round floor abs","typed":"math ","on_lines":true,"on_rows":true},
  {"name":"fields","form":"fields host, took","note":"keep only these fields or columns","typed":"fields ","on_lines":true,"on_rows":true},
  {"name":"rename","form":"rename took as latency","note":"rename fields or columns","typed":"rename ","on_lines":true,"on_rows":true},
  {"name":"size","form":"size","note":"make the field line_bytes","typed":"size ","on_lines":true},
  {"name":"dataset","form":"dataset","note":"make the field dataset","typed":"dataset ","on_lines":true},
];

/** @type {Help[]} */
export const clauses = [
  {"name":"if","form":"count() if (level:error) as bad","note":"a function of some lines only","typed":"if (","closing":")","on_lines":true,"on_rows":true},
  {"name":"bin","form":"by bin(took_ms, 100) as bucket","note":"group numbers or durations in buckets","typed":"bin(","on_lines":true,"on_rows":true},
  {"name":"in","form":"id:in(level:error | fields id)","note":"filter by another query's values","typed":"in(","closing":" | fields )","on_lines":true},
];

/** @type {Help[]} */
export const functions = [
  {"name":"count","form":"count()","note":"how many lines","typed":"count()","on_lines":true,"on_rows":true},
  {"name":"distinct","form":"distinct(f)","note":"how many different values","typed":"distinct(","on_lines":true,"on_rows":true},
  {"name":"sum","form":"sum(f)","note":"the sum","typed":"sum(","on_lines":true,"on_rows":true},
  {"name":"avg","form":"avg(f)","note":"the mean","typed":"avg(","on_lines":true,"on_rows":true},
  {"name":"min","form":"min(f)","note":"the least, or the earliest time","typed":"min(","on_lines":true,"on_rows":true},
  {"name":"max","form":"max(f)","note":"the greatest, or the latest time","typed":"max(","on_lines":true,"on_rows":true},
  {"name":"p50","form":"p50(f)","note":"the median","typed":"p50(","on_lines":true,"on_rows":true},
  {"name":"p90","form":"p90(f)","note":"a percentile","typed":"p90(","on_lines":true,"on_rows":true},
  {"name":"p99","form":"p99(f)","note":"a percentile","typed":"p99(","on_lines":true,"on_rows":true},
  {"name":"rate","form":"rate()","note":"lines a second","typed":"rate()","on_lines":true,"on_rows":true},
  {"name":"first","form":"first(f)","note":"the earliest line's value","typed":"first(","on_lines":true},
  {"name":"last","form":"last(f)","note":"the latest line's value","typed":"last(","on_lines":true},
  {"name":"values","form":"values(f)","note":"up to 100 different values","typed":"values(","on_lines":true,"on_rows":true},
];
