//! Time order, doubts and rewinds together, held against what really happened.

mod crowds;
mod detour;
mod edits;
mod hidden;
mod idle;
mod random;
mod scripts;
mod service;
mod wave;
