//! Names a text for the building, and withdraws it. See [`NamedTemplate`].

use bytes::Bytes;
use kvmesh_records::{MeshError, NAMED_TEMPLATE_TOPIC, NamedTemplate, NamedTemplateEntry, Urgency};

use super::handle::Mesh;

impl Mesh {
    /// In name order.
    pub fn list_named_templates(&self) -> Vec<NamedTemplateEntry> {
        let mut entries: Vec<_> = self.lock_state().records.iter_named_templates().collect();
        entries.sort_by(|left, right| left.template.name().cmp(right.template.name()));
        entries
    }

    /// Spreads `text` under `title`. Resolves once it is on this box's flash.
    pub async fn name_template(&self, title: &str, text: &str) -> Result<NamedTemplate, MeshError> {
        let (template, body) = NamedTemplate::encode(title, text)?;
        // An old disk lacks this box's latest records, so it could take an occupied slot for free.
        self.catch_up().await?;
        self.publish_named_template(template.name(), body)?;
        self.save_records().await?;
        Ok(template)
    }

    fn publish_named_template(&self, name: &str, body: Bytes) -> Result<(), MeshError> {
        let may_withhold = self.may_withhold_records();
        let (mut state, signer) = (self.lock_state(), self.local_id());
        let Some(slot) = state.records.allocate_named_slot(signer, name, &body)? else {
            return Ok(());
        };
        state.publish(
            NAMED_TEMPLATE_TOPIC,
            slot,
            body,
            Urgency::Immediate,
            may_withhold,
        )
    }

    /// Empties this box's record of `name`. Resolves once that is on this box's flash.
    pub async fn withdraw_named_template(&self, name: &str) -> Result<NamedTemplate, MeshError> {
        let entry = {
            let mut state = self.lock_state();
            let entry = state.records.iter_named_templates()
                .find(|entry| entry.author.id == self.local_id() && entry.template.name() == name)
                .ok_or_else(|| MeshError::Naming("this box has shared no text under that name; pass the whole name, with its digest".into()))?;
            // An empty record is cheap, so it does not wait for the packet budget.
            state.publish(
                NAMED_TEMPLATE_TOPIC,
                entry.slot,
                Bytes::new(),
                Urgency::Immediate,
                false,
            )?;
            entry
        };
        self.save_records().await?;
        Ok(entry.template)
    }
}
