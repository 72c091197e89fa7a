//! The boxes that have asked an advertiser for a text. A later one gets it from the nearest of them,
//! instead of over the long path and through the advertiser's collision domain.

use std::collections::VecDeque;

use kvmesh_core::identity::NodeId;
use kvmesh_core::path::Position;
use kvmesh_core::template::TemplateId;

use super::advertiser::holders::HolderList;

/// A box advertises a few of a mesh's hundreds of templates.
const MAX_TEXT_COUNT: usize = 16;
/// A redirection costs two packets, so the path to a recipient must be this many times as fast.
const MIN_REDIRECTION_GAIN: f64 = 1.5;

/// The text that was requested last is first.
#[derive(Default)]
pub struct TextRecipients(VecDeque<(TemplateId, HolderList)>);

impl TextRecipients {
    /// Returns an earlier recipient that is much nearer to `requester` than `own_position` is, and
    /// adds `requester` to the recipients.
    pub fn redirect_request(
        &mut self,
        template_id: TemplateId,
        (requester, position): (NodeId, Position),
        own_position: &Position,
        now_s: f64,
    ) -> Option<NodeId> {
        let own_rate = position.predict_bytes_per_s(own_position)?;
        let index = self.0.iter().position(|(id, _)| *id == template_id);
        let entry = index.and_then(|index| self.0.remove(index));
        let mut recipients = entry.map(|(_, list)| list).unwrap_or_default();
        let hints = recipients.take_hints(requester, &position, now_s);
        recipients.set_holder(requester, Some(position));
        self.0.push_front((template_id, recipients));
        self.0.truncate(MAX_TEXT_COUNT);
        let hint = hints.first()?;
        (f64::from(hint.predicted_bytes_per_s?) >= MIN_REDIRECTION_GAIN * own_rate)
            .then_some(hint.holder)
    }
}

#[test]
fn request_is_redirected_only_to_a_much_nearer_recipient_of_the_same_text() {
    use std::time::Duration;

    use kvmesh_core::digest::Fingerprint;
    use kvmesh_core::identity::PublicKey;
    use kvmesh_core::template::TemplateText;

    // The boxes lie on a line, and each one's ID is its distance from the landmark in milliseconds.
    let create_position =
        |distance_ms: u8| Position::new([([0; 2], Duration::from_millis(distance_ms.into()))]);
    let mut recipients = TextRecipients::default();
    let mut redirect = |suffix: &str, distance_ms: u8| {
        let text = TemplateText {
            base_name: None,
            suffix: suffix.into(),
        };
        let requester = (PublicKey([distance_ms; 32]), create_position(distance_ms));
        let template_id = text.derive_id(&Fingerprint::default());
        let peer = recipients.redirect_request(template_id, requester, &create_position(1), 0.0);
        peer.map(|id| id.0[0])
    };
    assert_eq!(redirect("first", 40), None);
    assert_eq!(redirect("first", 20), None);
    assert_eq!(redirect("first", 45), Some(40));
    assert_eq!(redirect("first", 50), Some(45));
    assert_eq!(redirect("second", 41), None);
}
