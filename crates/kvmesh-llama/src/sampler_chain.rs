//! The samplers of llama.cpp's server, in its order. llama.cpp's own use the C math library and
//! an unstable sort, so that a seed would give other tokens on another system.

use std::collections::{BTreeMap, VecDeque};

use kvmesh_core::Token;
use kvmesh_engine::Sampling;

/// As in llama.cpp and Ollama.
const DEFAULT_REPEAT_LAST_N: u32 = 64;
/// Smaller temperatures are greedy in effect, and could overflow the logits.
const MIN_TEMPERATURE: f32 = 1e-4;
/// A token this far below the largest logit has a probability under 1e-13.
const MIN_EXPONENT: f32 = -30.0;

#[derive(Clone, Copy)]
struct Candidate {
    token: Token,
    logit: f32,
    probability: f64,
}

pub struct SamplerChain {
    sampling: Sampling,
    random_bytes: blake3::OutputReader,
    /// The answer's last tokens, which the penalties count.
    recent_tokens: VecDeque<Token>,
    /// In ascending order of tokens. Kept between calls to avoid page faults.
    candidates: Vec<Candidate>,
}

impl SamplerChain {
    pub fn new(sampling: &Sampling) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("kvmesh sampler 1");
        Self {
            sampling: sampling.clone(),
            random_bytes: hasher.update(&sampling.seed.to_le_bytes()).finalize_xof(),
            recent_tokens: VecDeque::new(),
            candidates: Vec::new(),
        }
    }

    /// Selects one of `tokens`, which are ascending indexes of `logits`. No logit is NaN.
    pub fn select_token(
        &mut self,
        logits: &[f32],
        tokens: impl Iterator<Item = Token>,
    ) -> Option<Token> {
        self.candidates.clear();
        self.candidates.extend(tokens.map(|token| Candidate {
            token,
            logit: logits[token as usize],
            probability: 0.0,
        }));
        self.adjust_logits();
        let (sampling, candidates) = (&self.sampling, &mut self.candidates);
        let best = find_best_candidate(candidates)?;
        if sampling.temperature < MIN_TEMPERATURE {
            return Some(best.token);
        }
        if let Some(top_k) = sampling.top_k.map(|count| count as usize)
            && (1..candidates.len()).contains(&top_k)
        {
            candidates.select_nth_unstable_by(top_k, compare_logits);
            candidates.truncate(top_k);
            candidates.sort_unstable_by_key(|candidate| candidate.token);
        }
        if let Some(typical_p) = sampling.typical_p.filter(|&share| share < 1.0) {
            keep_typical(candidates, typical_p.into());
        }
        if let Some(top_p) = sampling.top_p.filter(|&share| share < 1.0) {
            keep_most_probable(candidates, top_p.into());
        }
        if let Some(min_p) = sampling.min_p.filter(|&share| share > 0.0) {
            let min_logit = find_best_candidate(candidates)?.logit + libm::logf(min_p);
            candidates.retain(|candidate| candidate.logit >= min_logit);
        }
        compute_probabilities(candidates, sampling.temperature);
        let mut bytes = [0; 8];
        self.random_bytes.fill(&mut bytes);
        let fraction = (u64::from_le_bytes(bytes) >> 11) as f64 / (1_u64 << 53) as f64;
        Some(candidates[count_leading_candidates(candidates, fraction) - 1].token)
    }

    /// Counts `token` for the penalties.
    pub fn record_token(&mut self, token: Token) {
        let max_count = self.sampling.repeat_last_n.unwrap_or(DEFAULT_REPEAT_LAST_N);
        self.recent_tokens.push_front(token);
        self.recent_tokens.truncate(max_count as usize);
    }

    /// Applies the biases, and then the penalties.
    fn adjust_logits(&mut self) {
        let (sampling, candidates) = (&self.sampling, &mut self.candidates);
        let mut update_logit = |token: Token, update: &dyn Fn(f32) -> f32| {
            if let Ok(index) = candidates.binary_search_by_key(&token, |other| other.token) {
                candidates[index].logit = update(candidates[index].logit);
            }
        };
        for (&token, bias) in &sampling.logit_bias {
            update_logit(token, &|logit| logit + bias);
        }
        let mut token_counts = BTreeMap::<Token, f32>::new();
        for &token in &self.recent_tokens {
            *token_counts.entry(token).or_default() += 1.0;
        }
        let factor = sampling.repeat_penalty.unwrap_or(1.0);
        for (token, count) in token_counts {
            let penalty = count * sampling.frequency_penalty.unwrap_or(0.0)
                + sampling.presence_penalty.unwrap_or(0.0);
            update_logit(token, &|logit| match logit > 0.0 {
                true => logit / factor - penalty,
                false => logit * factor - penalty,
            });
        }
    }
}

/// A total order, with the largest logit first.
fn compare_logits(left: &Candidate, right: &Candidate) -> std::cmp::Ordering {
    (right.logit.total_cmp(&left.logit)).then(left.token.cmp(&right.token))
}

/// Of equal logits, this returns the first.
fn find_best_candidate(candidates: &[Candidate]) -> Option<Candidate> {
    let mut best = candidates.first()?;
    for candidate in candidates {
        if candidate.logit > best.logit {
            best = candidate;
        }
    }
    Some(*best)
}

fn compute_probabilities(candidates: &mut [Candidate], temperature: f32) {
    let max_logit = find_best_candidate(candidates).map_or(0.0, |best| best.logit);
    let mut total = 0.0;
    for candidate in &mut *candidates {
        candidate.probability = match (candidate.logit - max_logit) / temperature {
            ..MIN_EXPONENT => 0.0,
            exponent @ ..0.0 => libm::expf(exponent).into(),
            // Includes the difference of infinite logits.
            _ => 1.0,
        };
        total += candidate.probability;
    }
    for candidate in candidates {
        candidate.probability /= total;
    }
}

/// The length of the shortest prefix whose probability exceeds `share`.
fn count_leading_candidates(candidates: &[Candidate], share: f64) -> usize {
    let (mut total, mut count) = (0.0, 1);
    for (index, candidate) in candidates.iter().enumerate() {
        if total <= share && candidate.probability > 0.0 {
            (total, count) = (total + candidate.probability, index + 1);
        }
    }
    count
}

fn keep_most_probable(candidates: &mut Vec<Candidate>, share: f64) {
    compute_probabilities(candidates, 1.0);
    // Those below this bound together have less than `1 - share`, so they need no sorting.
    let min_probability = 0.5 * (1.0 - share) / candidates.len() as f64;
    candidates.retain(|candidate| candidate.probability >= min_probability);
    candidates.sort_unstable_by(compare_logits);
    candidates.truncate(count_leading_candidates(candidates, share));
}

/// Keeps the tokens whose information content is nearest to the entropy.
fn keep_typical(candidates: &mut Vec<Candidate>, share: f64) {
    compute_probabilities(candidates, 1.0);
    candidates.retain(|candidate| candidate.probability > 0.0);
    let weighted_logits = candidates
        .iter()
        .map(|candidate| candidate.probability * f64::from(candidate.logit));
    let mean_logit: f64 = weighted_logits.sum();
    let measure_distance = |candidate: &Candidate| (f64::from(candidate.logit) - mean_logit).abs();
    candidates.sort_by(|left, right| measure_distance(left).total_cmp(&measure_distance(right)));
    candidates.truncate(count_leading_candidates(candidates, share));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each token's share of 4,000 samples from the probabilities 0.1, 0.5, 0.15 and 0.25.
    fn measure_shares(sampling: Sampling, recent_tokens: &[Token]) -> [f32; 4] {
        let logits = [0.1_f32, 0.5, 0.15, 0.25].map(f32::ln);
        let mut chain = SamplerChain::new(&sampling);
        (recent_tokens.iter()).for_each(|&token| chain.record_token(token));
        let mut shares = [0.0; 4];
        for _ in 0..4000 {
            shares[chain.select_token(&logits, 0..4).unwrap() as usize] += 1.0 / 4000.0;
        }
        shares
    }

    #[test]
    fn each_parameter_gives_its_distribution() {
        type Case = (fn(&mut Sampling), [f32; 4]);
        let cases: [Case; 12] = [
            (|_| {}, [0.1, 0.5, 0.15, 0.25]),
            (|s| s.temperature = 0.0, [0.0, 1.0, 0.0, 0.0]),
            (|s| s.temperature = 0.5, [0.01, 0.25, 0.0225, 0.0625]),
            (|s| s.top_k = Some(2), [0.0, 0.5, 0.0, 0.25]),
            (|s| s.top_p = Some(0.8), [0.0, 0.5, 0.15, 0.25]),
            (|s| s.top_p = Some(0.0), [0.0, 1.0, 0.0, 0.0]),
            (|s| s.min_p = Some(0.4), [0.0, 0.5, 0.0, 0.25]),
            (|s| s.typical_p = Some(0.2), [0.0, 0.0, 0.0, 1.0]),
            (|s| s.repeat_penalty = Some(2.0), [0.1, 0.25, 0.15, 0.0625]),
            (
                |s| s.frequency_penalty = Some(2_f32.ln()),
                [0.1, 0.125, 0.15, 0.125],
            ),
            (
                |s| (s.presence_penalty, s.repeat_last_n) = (Some(2_f32.ln()), Some(2)),
                [0.1, 0.25, 0.15, 0.25],
            ),
            (
                |s| s.logit_bias = [(0, 4_f32.ln())].into(),
                [0.4, 0.5, 0.15, 0.25],
            ),
        ];
        for (change_sampling, weights) in cases {
            let mut sampling = Sampling {
                temperature: 1.0,
                ..Sampling::default()
            };
            change_sampling(&mut sampling);
            let shares = measure_shares(sampling.clone(), &[3, 1, 1]);
            for (actual, weight) in shares.into_iter().zip(weights) {
                let expected = weight / weights.iter().sum::<f32>();
                assert!(
                    (actual - expected).abs() < 0.025 && (actual == 0.0) == (weight == 0.0),
                    "{shares:?} for {sampling:?}"
                );
            }
        }
    }
}
