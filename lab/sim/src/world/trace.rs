//! A readable account of a run, one line for each input and each effect.

use std::fmt::{Arguments, Write};

use driftline_core::{Effect, Input, NodeId};

use crate::time::{Micros, SECOND};

type Sink = Box<dyn FnMut(&str)>;

/// Where the lines go. The default is nowhere, which costs nothing.
#[derive(Default)]
pub struct Trace(Option<Sink>);

impl Trace {
    pub fn to(sink: impl FnMut(&str) + 'static) -> Self {
        Self(Some(Box::new(sink)))
    }

    pub(crate) fn line(&mut self, now: Micros, node: Option<NodeId>, text: Arguments<'_>) {
        let Some(sink) = &mut self.0 else { return };
        let node = node.map_or("==".to_owned(), |node| node.to_string());
        let text = without_payloads(&text.to_string());
        sink(&format!("{:3}.{:06} {node:>4} {text}", now / SECOND, now % SECOND));
    }

    pub(super) fn input(&mut self, now: Micros, node: NodeId, input: &Input) {
        if self.0.is_none() {
            return;
        }
        let text = match input {
            Input::Tick | Input::Relaying(_) => return,
            Input::Frame { from, frame } => format!("<- {from} {frame:?}"),
            Input::Call { process, call } => {
                let timeout = call.timeout.map(|span| format!(" for {span:?}")).unwrap_or_default();
                format!("{process} #{} calls {:?}{timeout}", call.id.0, call.request)
            }
            other => format!("{other:?}"),
        };
        self.line(now, Some(node), format_args!("{text}"));
    }

    pub(super) fn effect(&mut self, now: Micros, node: NodeId, effect: &Effect) {
        if self.0.is_none() {
            return;
        }
        let text = match effect {
            Effect::Send { to, frame } => format!("-> {to} {frame:?}"),
            Effect::Complete { process, call, result } => {
                format!("{process} #{} gets {result:?}", call.0)
            }
            other => format!("{other:?}"),
        };
        self.line(now, Some(node), format_args!("    {text}"));
    }
}

/// Replaces each byte string in `Debug` output by its length.
pub(crate) fn without_payloads(text: &str) -> String {
    let mut short = String::new();
    let mut rest = text;
    while let Some(start) =
        [" b\"", "(b\"", "[b\""].iter().filter_map(|opening| rest.find(opening)).min()
    {
        let mut literal = rest[start + 3..].chars();
        let mut len = 0;
        while let Some(next) = literal.next().filter(|&next| next != '"') {
            if next == '\\' && literal.next() == Some('x') {
                literal.nth(1);
            }
            len += 1;
        }
        _ = write!(short, "{}<{len} bytes>", &rest[..=start]);
        rest = literal.as_str();
    }
    short + rest
}
