//! Time order, doubts and rewinds together, held against what really happened.

mod clocks;
mod crowds;
mod detour;
mod edits;
mod endings;
mod gaps;
mod harmful_edits;
mod hidden;
mod idle;
mod mishaps;
mod mixed;
mod proofs;
mod random;
mod scripts;
mod service;
mod spans;
mod unknown;
mod wave;
