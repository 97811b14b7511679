//! Sign-on with OpenID Connect.
//!
//! A person shows a gateway a signed token with each call. The gateway's [`Verifier`] turns that
//! into the rights that a certificate would carry, from keys that it keeps, so no call waits for the
//! issuer and no gateway keeps a session. People get tokens from the [`Issuer`]: the console by
//! [`CodeFlow`], and the command by the device flow, which it keeps as a [`Login`].
//!
//! No type here that holds a token has `Debug`, and no error repeats one.

mod code_flow;
mod issuer;
mod login;
mod verifier;

pub use code_flow::CodeFlow;
pub use issuer::{DeviceCode, Issuer, IssuerError, Registration, Tokens};
pub use login::{Login, LoginError};
pub use verifier::{Person, Refusal, Verifier};
