//! Line charts as inline SVG.

const PLOT_WIDTH: f64 = 400.0;
const PLOT_HEIGHT: f64 = 200.0;
const TICK_COUNT: u32 = 4;

/// Renders `points`, whose coordinates are not negative, on axes that start at 0.
pub fn render_chart(
    title: &str,
    x_label: &str,
    points: impl IntoIterator<Item = (f64, f64)>,
) -> String {
    let points: Vec<(f64, f64)> = points.into_iter().collect();
    let x_limit = round_axis_limit(points.iter().map(|point| point.0).fold(0.0, f64::max));
    let y_limit = round_axis_limit(points.iter().map(|point| point.1).fold(0.0, f64::max));
    let coordinates: Vec<String> = (points.iter())
        .map(|(x, y)| {
            format!(
                "{:.1},{:.1}",
                x / x_limit * PLOT_WIDTH,
                (1.0 - y / y_limit) * PLOT_HEIGHT
            )
        })
        .collect();
    let render_tick = |tick_index: u32| {
        let share = f64::from(tick_index) / f64::from(TICK_COUNT);
        let (x, y) = (share * PLOT_WIDTH, (1.0 - share) * PLOT_HEIGHT);
        // The conversion to f32 hides the rounding error of the multiplication.
        let (x_value, y_value) = ((share * x_limit) as f32, (share * y_limit) as f32);
        format!(
            r#"<path d="M0 {y}H{PLOT_WIDTH}"/><text x="-6" y="{y}" dy="4" text-anchor="end">{y_value}</text><text x="{x}" y="216" text-anchor="middle">{x_value}</text>"#
        )
    };
    format!(
        r#"<figure><figcaption>{title}</figcaption><svg viewBox="-56 -10 480 250" role="img" aria-label="{title}">{}<polyline points="{}"/><text x="200" y="234" text-anchor="middle">{x_label}</text></svg></figure>"#,
        (0..=TICK_COUNT).map(render_tick).collect::<String>(),
        coordinates.join(" "),
    )
}

/// Returns the smallest limit of at least `maximum` that gives the ticks round values.
fn round_axis_limit(maximum: f64) -> f64 {
    if maximum <= 0.0 {
        return 1.0;
    }
    let magnitude = 10f64.powf(maximum.log10().floor());
    let limits = [1.0, 1.2, 1.6, 2.0, 4.0, 6.0, 8.0].map(|factor| factor * magnitude);
    limits
        .into_iter()
        .find(|limit| *limit >= maximum)
        .unwrap_or(10.0 * magnitude)
}
