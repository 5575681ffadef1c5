//! How a run fails.

/// A rule or a promise that was broken, and the evidence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{rule}: {evidence}")]
pub struct Failure {
    pub rule: &'static str,
    pub evidence: String,
}

pub type Checked<T = ()> = Result<T, Failure>;

/// Returns a `Failure` of the rule unless the condition holds, or the pattern matches.
macro_rules! ensure {
    (let $pattern:pat = $value:expr, $rule:expr, $($evidence:tt)+) => {
        let $pattern = $value else {
            return Err($crate::failure::Failure { rule: $rule, evidence: format!($($evidence)+) });
        };
    };
    ($holds:expr, $rule:expr, $($evidence:tt)+) => {
        $crate::failure::ensure!(let true = ($holds), $rule, $($evidence)+)
    };
}

pub(crate) use ensure;
