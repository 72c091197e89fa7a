//! Checks that confirmed publications survive and reach every node.

use kvmesh_net::mesh::PublishedTemplate;
use tokio::time::Instant;

use crate::workload::Publication;

struct Attempt {
    publication: Publication,
    start_time: Instant,
    confirmation_time: Option<Instant>,
}

#[derive(Default)]
pub struct PublicationLog(Vec<Attempt>);

impl PublicationLog {
    /// Returns the index for `record_confirmation`.
    pub fn record_start(&mut self, publication: &Publication) -> usize {
        self.0.push(Attempt {
            publication: publication.clone(),
            start_time: Instant::now(),
            confirmation_time: None,
        });
        self.0.len() - 1
    }

    pub fn record_confirmation(&mut self, index: usize) {
        self.0[index].confirmation_time = Some(Instant::now());
    }

    /// Each node must have the text of the last confirmed publication of a name, or of one that
    /// was not confirmed before that one began.
    pub fn find_lost_publications(
        &self,
        templates_by_node: &[(usize, Vec<PublishedTemplate>)],
    ) -> Vec<String> {
        let mut failures = Vec::new();
        for (index, attempt) in self.0.iter().enumerate() {
            let name = &attempt.publication.name;
            let is_same_name = |other: &&Attempt| other.publication.name == *name;
            let mut remaining = self.0[index..].iter().filter(is_same_name);
            let last_confirmed = remaining.rfind(|other| other.confirmation_time.is_some());
            if !last_confirmed.is_some_and(|last| std::ptr::eq(last, attempt)) {
                continue;
            }
            let accepted_texts: Vec<_> = (self.0.iter().filter(is_same_name))
                .filter(|other| {
                    other
                        .confirmation_time
                        .is_none_or(|time| time >= attempt.start_time)
                })
                .map(|other| &other.publication.text)
                .collect();
            for (node, templates) in templates_by_node {
                let template = templates.iter().find(|template| template.name == *name);
                let text = template.and_then(|template| template.text.as_ref());
                if !text.is_some_and(|text| accepted_texts.contains(&text)) {
                    failures.push(format!(
                        "node {node} has version {:?} of `{name}`, which is not confirmed publication {index} (through node {}) or a later one",
                        template.map(|template| template.version),
                        attempt.publication.node,
                    ));
                }
            }
        }
        failures
    }
}
