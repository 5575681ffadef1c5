//! The report as one web page, which needs no other file and runs no script.

use super::{Report, plot};

/// A campaign has thousands.
const FAULTS_LISTED_MAX: usize = 200;

const STYLE: &str = "
body { font: 16px/1.5 system-ui, sans-serif; color: #222; background: #fff; max-width: 880px;
       margin: 2em auto; padding: 0 1em }
h1 { margin-bottom: 0 } h2 { margin: 1.6em 0 0.2em } p { margin: 0.3em 0 }
svg { max-width: 100%; height: auto }
pre { font-size: 13px; background: #f6f6f6; padding: 1em; overflow-x: auto }
.kept, .broken { padding: 0.6em 1em; margin: 1em 0; border-left: 4px solid }
.kept { background: #e8f6f0; border-color: #009e73 }
.broken { background: #fcece2; border-color: #d55e00; font-weight: bold }
.figures { display: flex; flex-wrap: wrap; gap: 0.5em 1.6em; font-size: 14px }
.figures b { display: block; font-size: 1.7em }
";

impl Report {
    pub fn html(&self, title: &str) -> String {
        let Self { nodes, streams_open, duration_s, seed, curves, .. } = self;
        let (title, text) = (escape(title), escape(&self.to_string()));
        let (verdict, figures, faults) = (self.verdict(), self.headlines(), self.fault_list());
        let omission =
            self.omission().map(|it| format!("<p>{}</p>", escape(&it))).unwrap_or_default();
        let distribution = plot::distribution(&curves.tails());
        let timeline = plot::timeline(curves);
        format!(
            "<!doctype html>
<html lang=en>
<meta charset=utf-8>
<meta name=viewport content='width=device-width'>
<title>Driftline: {title}</title>
<style>{STYLE}</style>
<h1>{title}</h1>
<p>{nodes} nodes, {streams_open} streams, {duration_s} s measured, seed {seed}</p>
{verdict}
<div class=figures>{figures}</div>
{omission}
<h2>How long writes waited</h2>
<p>From when a write was due until its last byte was read. A failed write waits for ever, so a line
ends where the failures begin.</p>
{distribution}
<h2>Through the run</h2>
<p>By when each write or move was due. The waits are those of the writes that were delivered.</p>
{timeline}
{faults}
<h2>Every figure</h2>
<pre>{text}</pre>
</html>
"
        )
    }

    fn verdict(&self) -> String {
        match self.violations {
            0 => format!("<p class=kept>{}</p>", self.acquittal()),
            count => format!(
                "<p class=broken>Broken promises: {count}. No figure here counts. \
                 The evidence is at the end.</p>"
            ),
        }
    }

    fn headlines(&self) -> String {
        let (writes, moves) = (&self.writes, &self.moves);
        let p99s = [
            ("p99 wait, meeting a move", writes.wait_meeting_move),
            ("p99 wait, all writes", writes.wait),
        ];
        let untouched = self.faults.by_touch.iter().map(|it| ("p99, untouched", it.untouched.wait));
        let p99s = p99s.into_iter().chain(untouched).filter(|(_, spread)| spread.count > 0);
        let counts = [
            (format!("of {} moves completed", moves.requested), moves.completed.to_string()),
            (format!("of {} writes failed", writes.offered), writes.failed.to_string()),
        ];
        let p99s = p99s.map(|(name, spread)| (name.to_owned(), super::spread::time(spread.p99)));
        p99s.chain(counts).map(|(name, value)| format!("<p><b>{value}</b>{name}</p>")).collect()
    }

    fn fault_list(&self) -> String {
        let faults = &self.curves.faults;
        if faults.is_empty() {
            return String::new();
        }
        let lines = faults.iter().take(FAULTS_LISTED_MAX).map(|fault| {
            format!("{:8.3} s to {:8.3} s  {}\n", fault.from_s, fault.to_s, escape(&fault.what))
        });
        let (count, lines) = (faults.len(), lines.collect::<String>());
        let more = if count > FAULTS_LISTED_MAX { "..." } else { "" };
        format!("<details><summary>The faults: {count}</summary><pre>{lines}{more}</pre></details>")
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
