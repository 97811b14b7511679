//! A gRPC call has one set of options.

use futures::{StreamExt, TryStreamExt, stream};
use hopcheck_api::hopcheck_client::HopcheckClient;
use hopcheck_api::{Change, ProposeOptions, ProposeRequest, SubmitOptions, SubmitRequest};
use tonic::transport::Endpoint;
use tonic::{Code, Status};

use crate::harness::{Cluster, change, route};

/// Makes a call whose second request has `spine1`'s first change, and counts the verdicts.
async fn call(cluster: &Cluster, is_file: bool, flags: [Option<bool>; 2]) -> Result<usize, Status> {
    let address = cluster.server.split(',').next().unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut stub = HopcheckClient::new(endpoint.connect().await.unwrap());
    let json = change("spine1", 1, &[route("10.1.2.0/24", &["t1"])]).into();
    let requests = stream::iter(flags.into_iter().zip([vec![], vec![Change { id: 1, json }]]));
    let responses = if is_file {
        let options = |dry_run| ProposeOptions { dry_run, atomic: true, ..Default::default() };
        stub.propose(requests.map(move |(flag, changes): (_, Vec<_>)| {
            let options = Option::map(flag, options);
            ProposeRequest { options, complete: !changes.is_empty(), changes }
        }))
        .await?
    } else {
        let options = |if_safe| SubmitOptions { if_safe, ..Default::default() };
        stub.submit(requests.map(move |(flag, changes)| SubmitRequest {
            options: Option::map(flag, options),
            changes,
            ..Default::default()
        }))
        .await?
    };
    responses.into_inner().try_fold(0, async |count, it| Ok(count + it.verdicts.len())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_request_may_repeat_them_and_is_refused_with_others() {
    let cluster = Cluster::fabric(&[]);
    for is_file in [false, true] {
        for flags in [[None, Some(true)], [Some(false), Some(true)], [Some(true), Some(false)]] {
            let refusal = call(&cluster, is_file, flags).await.unwrap_err();
            assert_eq!(refusal.code(), Code::InvalidArgument);
            assert!(refusal.message().contains("`options` differ"), "{refusal}");
        }
        for later in [None, Some(true)] {
            assert_eq!(call(&cluster, is_file, [Some(true), later]).await.unwrap(), 1);
        }
    }
    // The loop was never recorded, so its `seq` is free.
    cluster.submit(&change("spine1", 1, &[route("10.1.2.0/24", &["t2"])])).exits(0);
}
