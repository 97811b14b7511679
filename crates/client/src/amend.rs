//! Editing the network, and reading and taking back a switch's changes.

use hopcheck_api::{
    Change, ChangesRequest, ChangesResponse, EditRequest, InverseRequest, InverseResponse,
    JsonLines, UndoRequest,
};
use hopcheck_model::{Seq, Verdict};

use crate::alter::{Alteration, MeantLog};
use crate::error::Failure;
use crate::gateways::GatewayConnection;
use crate::{Client, Error};

#[derive(Clone, Copy, Debug, Default)]
pub struct UndoOptions {
    /// The change is the caller's own, and the switch is as it was.
    pub not_installed: bool,
    /// As in [`SessionOptions`](crate::SessionOptions), of the inverse.
    pub will_confirm: bool,
}

impl Client {
    /// Makes the lines' edits and changes as one step, once, and waits through any outage.
    pub async fn edit(
        &self,
        lines: Vec<Change>,
        dry_run: bool,
        if_safe: bool,
    ) -> Result<Verdict, Error> {
        let edit = EditRequest { lines, dry_run, if_safe, attempt: rand::random() };
        let edit = Alteration::new(edit);
        let attempt = async |mut route: GatewayConnection| {
            let request = edit.request(&mut route.stub).await?;
            read_verdict(route.stub.edit(request).await?.into_inner()).await
        };
        self.gateways.persist(None, attempt).await
    }

    /// Records the inverse of the switch's change `seq`, once, and waits through any outage.
    pub async fn undo(
        &self,
        switch: &str,
        Seq(seq): Seq,
        UndoOptions { not_installed, will_confirm }: UndoOptions,
        log: MeantLog,
    ) -> Result<Verdict, Error> {
        let undo = UndoRequest {
            switch: switch.into(),
            seq,
            attempt: rand::random(),
            not_installed,
            will_confirm,
        };
        let undo = Alteration { message: undo, log };
        let attempt = async |mut route: GatewayConnection| {
            let request = undo.request(&mut route.stub).await?;
            read_verdict(route.stub.undo(request).await?.into_inner()).await
        };
        self.gateways.persist(None, attempt).await
    }

    /// The switch's last `seq`, and its changes after `after` as lines, if they can all be had.
    pub async fn changes(
        &self,
        switch: &str,
        after: Option<Seq>,
    ) -> Result<(Seq, Option<Vec<String>>), Error> {
        let response = self.changes_and_claim(switch, after).await?;
        Ok((Seq(response.last_seq), response.changes.map(|it| it.lines)))
    }

    /// As [`Self::changes`], with the last claim that an agent has made among them.
    pub async fn changes_and_claim(
        &self,
        switch: &str,
        after: Option<Seq>,
    ) -> Result<ChangesResponse, Error> {
        let request = ChangesRequest { switch: switch.into(), after: after.map(|seq| seq.0) };
        // The compiler can't prove the future of an `async` closure to be `Send`.
        let attempt = move |mut route: GatewayConnection| {
            let request = request.clone();
            async move { Ok::<_, Failure>(route.stub.changes(request).await?.into_inner()) }
        };
        self.gateways.persist(None, attempt).await
    }

    /// The switch's next change, which would take its change `seq` back.
    pub async fn inverse(&self, switch: &str, seq: Seq) -> Result<InverseResponse, Error> {
        let request = InverseRequest { switch: switch.into(), seq: seq.0 };
        let attempt = async |mut route: GatewayConnection| {
            let mut pieces = route.stub.inverse_in_pieces(request.clone()).await?.into_inner();
            let mut whole = pieces.message().await?.ok_or_else(Failure::ended_early)?;
            while let Some(piece) = pieces.message().await? {
                whole.change += &piece.change;
            }
            Ok(whole)
        };
        self.gateways.persist(Some(crate::queries::PATIENCE), attempt).await
    }
}

async fn read_verdict(mut responses: tonic::Streaming<JsonLines>) -> Result<Verdict, Failure> {
    let mut whole = JsonLines { continues: true, ..JsonLines::default() };
    while whole.continues {
        whole.join(responses.message().await?.ok_or_else(Failure::ended_early)?);
    }
    let line = whole.lines.pop().ok_or_else(Failure::ended_early)?;
    Ok(serde_json::from_str(&line).map_err(Error::from)?)
}
