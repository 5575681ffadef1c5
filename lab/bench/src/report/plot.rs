//! Draws a report's curves as SVG.

use plotters::coord::Shift;
use plotters::prelude::*;

use super::curves::{Curves, Moment, Tail};

type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Drawn = Result<(), DrawingAreaErrorKind<std::io::Error>>;

const WIDTH: u32 = 880;
const FONT: (&str, u32) = ("sans-serif", 16);
const AXIS_ROOM: u32 = 80;
/// Told apart also by those who confuse red and green.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(90, 90, 90),
];
const FAULT: RGBColor = RGBColor(213, 94, 0);
const GRID: RGBColor = RGBColor(228, 228, 228);

/// The wait at each percentile, with a line for each named tail.
pub fn distribution(tails: &[(&str, &Tail)]) -> String {
    svg(400, |canvas| {
        let points = || tails.iter().flat_map(|(_, tail)| tail.iter());
        let rarest = points().map(|&(one_in, _)| one_in).fold(100.0, f64::max);
        let waits = decades(points().map(|&(_, wait)| wait.into()));
        let mut chart = ChartBuilder::on(canvas)
            .margin(14)
            .margin_right(36)
            .x_label_area_size(46)
            .y_label_area_size(AXIS_ROOM)
            .build_cartesian_2d((1.0..rarest).log_scale(), waits.log_scale())?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .light_line_style(TRANSPARENT)
            .bold_line_style(GRID)
            .label_style(FONT)
            .x_desc("percentile")
            .y_desc("wait")
            .x_label_formatter(&|&one_in| format!("{}%", tidy(100.0 - 100.0 / one_in)))
            .y_label_formatter(&|&micros| time(micros))
            .draw()?;
        let drawn = tails.iter().filter(|(_, tail)| !tail.is_empty());
        for ((name, tail), colour) in drawn.zip(COLOURS.into_iter().cycle()) {
            let line = tail.iter().map(|&(one_in, wait)| (one_in, f64::from(wait.max(1))));
            let series = chart.draw_series(LineSeries::new(line, colour.stroke_width(2)))?;
            series.label(*name).legend(move |at| key(at, colour));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.85));
        legend.label_font(FONT).draw()
    })
}

/// The waits through the measured time with the faults shaded, above the moves and the failures.
pub fn timeline(curves: &Curves) -> String {
    svg(560, |canvas| {
        let (waits, rest) = canvas.split_vertically(340);
        let (moves, failures) = rest.split_vertically(95);
        waits_over_time(&waits, curves)?;
        bars(&moves, curves, ("moves/s", COLOURS[5]), None, |it| it.moves)?;
        bars(&failures, curves, ("failed/s", FAULT), Some("seconds"), |it| it.undelivered)
    })
}

fn waits_over_time(canvas: &Canvas, curves: &Curves) -> Drawn {
    type Figure = fn(&Moment) -> Option<u64>;
    let lines: [(&str, Figure); 4] = [
        ("p99 meeting a move", |it| it.p99_meeting_move),
        ("p99", |it| it.p99),
        ("p50", |it| it.p50),
        ("max", |it| it.max),
    ];
    let waits = decades(curves.timeline.iter().flat_map(|it| [it.p50, it.max]).flatten());
    // The top decade is left to the legend.
    let (bottom, top, end_s) = (waits.start, waits.end * 10.0, end_s(curves));
    let mut chart = ChartBuilder::on(canvas)
        .margin(14)
        .y_label_area_size(AXIS_ROOM)
        .build_cartesian_2d(0.0..end_s, (bottom..top).log_scale())?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .bold_line_style(GRID)
        .label_style(FONT)
        .y_desc("wait")
        .y_label_formatter(&|&micros| time(micros))
        .draw()?;
    let faults = curves.faults.iter().filter(|fault| fault.to_s > 0.0 && fault.from_s < end_s);
    let spans: Vec<_> = faults.map(|it| (it.from_s.max(0.0), it.to_s.min(end_s))).collect();
    if !spans.is_empty() {
        let shade = FAULT.mix(0.12).filled();
        let areas = union(&spans).into_iter().map(|(from, to)| [(from, bottom), (to, top)]);
        let series = chart.draw_series(areas.map(|corners| Rectangle::new(corners, shade)))?;
        let swatch = move |(x, y)| Rectangle::new([(x, y - 6), (x + 18, y + 6)], shade);
        series.label("a fault is in force").legend(swatch);
        let onset = |&(from, _): &(f64, f64)| vec![(from, bottom), (from, top)];
        chart.draw_series(spans.iter().map(|it| PathElement::new(onset(it), FAULT.mix(0.5))))?;
    }
    for ((name, figure), colour) in lines.into_iter().zip(COLOURS) {
        let point = |it: &Moment| Some((it.from_s.midpoint(it.to_s), figure(it)?.max(1) as f64));
        let line =
            LineSeries::new(curves.timeline.iter().filter_map(point), colour.stroke_width(2));
        chart.draw_series(line)?.label(name).legend(move |at| key(at, colour));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperRight).background_style(WHITE.mix(0.85));
    legend.label_font(FONT).draw()
}

fn bars(
    canvas: &Canvas,
    curves: &Curves,
    (name, colour): (&str, RGBColor),
    axis: Option<&str>,
    count: fn(&Moment) -> u64,
) -> Drawn {
    let rate = |it: &Moment| count(it) as f64 / (it.to_s - it.from_s);
    let top = curves.timeline.iter().map(rate).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(canvas)
        .margin(14)
        .margin_top(4)
        .x_label_area_size(if axis.is_some() { 40 } else { 0 })
        .y_label_area_size(AXIS_ROOM)
        .build_cartesian_2d(0.0..end_s(curves), 0.0..top)?;
    chart
        .configure_mesh()
        .disable_mesh()
        .label_style(FONT)
        .y_labels(3)
        .y_desc(name)
        .x_desc(axis.unwrap_or_default())
        .x_label_formatter(&|&value| tidy(value))
        .y_label_formatter(&|&value| tidy(value))
        .draw()?;
    let shown = curves.timeline.iter().filter(|it| count(it) > 0);
    let corners = shown.map(|it| [(it.from_s, 0.0), (it.to_s, rate(it))]);
    chart.draw_series(corners.map(|it| Rectangle::new(it, colour.mix(0.7).filled()))).map(drop)
}

fn svg(height: u32, draw: impl FnOnce(&Canvas) -> Drawn) -> String {
    let mut text = String::new();
    let canvas = SVGBackend::with_string(&mut text, (WIDTH, height)).into_drawing_area();
    let drawn = canvas.fill(&WHITE).and_then(|()| draw(&canvas)).and_then(|()| canvas.present());
    drawn.expect("drawing into a string does not fail");
    drop(canvas);
    text
}

fn key((x, y): (i32, i32), colour: RGBColor) -> PathElement<(i32, i32)> {
    PathElement::new(vec![(x, y), (x + 18, y)], colour.stroke_width(3))
}

fn end_s(curves: &Curves) -> f64 {
    curves.timeline.last().map_or(0.0, |moment| moment.to_s).max(f64::EPSILON)
}

/// Joins the spans that overlap. They come in order of their starts.
fn union(spans: &[(f64, f64)]) -> Vec<(f64, f64)> {
    let mut joined = spans.to_vec();
    joined.dedup_by(|next, kept| {
        let overlaps = next.0 <= kept.1;
        kept.1 = if overlaps { kept.1.max(next.1) } else { kept.1 };
        overlaps
    });
    joined
}

/// The whole powers of ten that hold all of `micros`, and a millisecond.
fn decades(micros: impl Iterator<Item = u64>) -> std::ops::Range<f64> {
    let (least, most) =
        micros.fold((999, 1_001), |(least, most), it| (it.min(least), it.max(most)));
    let power = |micros: u64| (micros.max(1) as f64).log10();
    10f64.powf(power(least).floor())..10f64.powf(power(most).ceil())
}

fn time(micros: f64) -> String {
    match micros {
        ..999.5 => format!("{} µs", tidy(micros)),
        ..999_500.0 => format!("{} ms", tidy(micros / 1e3)),
        _ => format!("{} s", tidy(micros / 1e6)),
    }
}

fn tidy(value: f64) -> String {
    format!("{}", (value * 1e6).round() / 1e6)
}
