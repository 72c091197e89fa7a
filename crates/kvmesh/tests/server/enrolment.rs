//! Keys, invitations and labels stay as the operator set them.
