AWSTemplateFormatVersion: "2010-09-09"
Description: A fleet of Spot instances for one tideover job at a time. See docs/aws.md.

Parameters:
  Zone:
    Type: AWS::EC2::AvailabilityZone::Name
    Description: The zone of all machines. Traffic inside a zone is free.
  ImageId:
    Type: AWS::EC2::Image::Id
    Description: Amazon Linux 2023 for x86-64, or an image made from it. It needs user namespaces and /dev/fuse. A job needs the same one throughout.
  InstanceTypes:
    Type: String
    AllowedPattern: "[a-z0-9.-]+(,[a-z0-9.-]+){3}"
    Default: c6id.24xlarge,m6id.24xlarge,m6idn.24xlarge,r6id.24xlarge
    Description: Four different types that the zone offers, all with the same CPU. Each is a capacity pool.
  MaxMachineCount:
    Type: Number
    Default: 65
    MinValue: 1
    Description: The limit of the group's size, for nodes and spares.
  MaxOnDemandCount:
    Type: Number
    Default: 8
    MinValue: 0
    Description: The limit of the On-Demand machines that stand in while Spot capacity is missing.
  Placement:
    Type: String
    Default: cluster
    AllowedValues: [cluster, any]
    Description: A cluster placement group has a lower latency, and less Spot capacity.
  DiskSize:
    Type: Number
    Default: 100
    MinValue: 20
    Description: GiB on each machine, for the software and the inputs. Without local NVMe also for output and checkpoints.
  Email:
    Type: String
    Default: ""
    Description: Gets a message when the job finishes, fails, stalls or waits for capacity.
  MetadataUrl:
    Type: String
    Default: http://169.254.169.254
    AllowedPattern: http://[0-9.]+(:[0-9]+)?
    Description: The instance metadata service. A rehearsal sets a loopback address.

Conditions:
  HasEmail: !Not [!Equals [!Ref Email, ""]]
  IsClustered: !Equals [!Ref Placement, cluster]

Resources:
  # job/ is copied to each machine, store/ is the store, and machines/ gets each machine's log.
  Bucket:
    Type: AWS::S3::Bucket
    DeletionPolicy: Retain
    UpdateReplacePolicy: Retain
    Properties:
      BucketName: !Sub ${AWS::StackName}-${AWS::AccountId}-${AWS::Region}
      LifecycleConfiguration:
        Rules:
          - Status: Enabled
            AbortIncompleteMultipartUpload: {DaysAfterInitiation: 1}
            NoncurrentVersionExpiration: {NoncurrentDays: 1} # In case versioning is enabled later.

  Token:
    Type: AWS::SecretsManager::Secret
    Properties:
      Name: !Sub ${AWS::StackName}-token
      GenerateSecretString: {PasswordLength: 64, ExcludePunctuation: true}

  Topic:
    Type: AWS::SNS::Topic
    Properties:
      TopicName: !Ref AWS::StackName
  Subscription:
    Type: AWS::SNS::Subscription
    Condition: HasEmail
    Properties: {TopicArn: !Ref Topic, Protocol: email, Endpoint: !Ref Email}

  # S3 is reached through the free gateway endpoint, and the other services through a public
  # address. A NAT gateway would charge for each byte.
  Network:
    Type: AWS::EC2::VPC
    Properties: {CidrBlock: 10.0.0.0/16, EnableDnsSupport: true, EnableDnsHostnames: true}
  Subnet:
    Type: AWS::EC2::Subnet
    Properties:
      VpcId: !Ref Network
      CidrBlock: 10.0.0.0/18
      AvailabilityZone: !Ref Zone
      MapPublicIpOnLaunch: true
  InternetGateway:
    Type: AWS::EC2::InternetGateway
  GatewayAttachment:
    Type: AWS::EC2::VPCGatewayAttachment
    Properties: {VpcId: !Ref Network, InternetGatewayId: !Ref InternetGateway}
  RouteTable:
    Type: AWS::EC2::RouteTable
    Properties: {VpcId: !Ref Network}
  SubnetRoutes:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties: {SubnetId: !Ref Subnet, RouteTableId: !Ref RouteTable}
  DefaultRoute:
    Type: AWS::EC2::Route
    DependsOn: GatewayAttachment
    Properties:
      RouteTableId: !Ref RouteTable
      DestinationCidrBlock: 0.0.0.0/0
      GatewayId: !Ref InternetGateway
  S3Endpoint:
    Type: AWS::EC2::VPCEndpoint
    Properties:
      VpcId: !Ref Network
      VpcEndpointType: Gateway
      ServiceName: !Sub com.amazonaws.${AWS::Region}.s3
      RouteTableIds: [!Ref RouteTable]
  SecurityGroup:
    Type: AWS::EC2::SecurityGroup
    Properties:
      GroupDescription: Admits only the machines of the fleet
      VpcId: !Ref Network
  PeerIngress:
    Type: AWS::EC2::SecurityGroupIngress
    Properties:
      GroupId: !GetAtt SecurityGroup.GroupId
      SourceSecurityGroupId: !GetAtt SecurityGroup.GroupId
      IpProtocol: tcp
      FromPort: 1024
      ToPort: 65535

  Role:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Principal: {Service: ec2.amazonaws.com}, Action: "sts:AssumeRole"}
      Policies:
        - PolicyName: tideover
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: ["s3:ListBucket", "s3:ListBucketVersions"]
                Resource: !GetAtt Bucket.Arn
              - Effect: Allow
                Action: s3:GetObject
                Resource: !Sub ${Bucket.Arn}/*
              - Effect: Allow
                Action:
                  - s3:PutObject
                  - s3:DeleteObject
                  - s3:DeleteObjectVersion
                  - s3:AbortMultipartUpload
                Resource: [!Sub "${Bucket.Arn}/store/*", !Sub "${Bucket.Arn}/machines/*"]
              - Effect: Allow
                Action: secretsmanager:GetSecretValue
                Resource: !Sub arn:${AWS::Partition}:secretsmanager:${AWS::Region}:${AWS::AccountId}:secret:${AWS::StackName}-token-??????
              - Effect: Allow
                Action: sns:Publish
                Resource: !Ref Topic
              - Effect: Allow
                Action:
                  - autoscaling:SetDesiredCapacity
                  - autoscaling:TerminateInstanceInAutoScalingGroup
                Resource:
                  - !Sub arn:${AWS::Partition}:autoscaling:${AWS::Region}:${AWS::AccountId}:autoScalingGroup:*:autoScalingGroupName/${AWS::StackName}
                  - !Sub arn:${AWS::Partition}:autoscaling:${AWS::Region}:${AWS::AccountId}:autoScalingGroup:*:autoScalingGroupName/${AWS::StackName}-on-demand
              - Effect: Allow # This action cannot name a resource.
                Action: autoscaling:DescribeAutoScalingGroups
                Resource: "*"
              - Effect: Allow # For a shell through Session Manager.
                Action:
                  - ssm:UpdateInstanceInformation
                  - ssmmessages:CreateControlChannel
                  - ssmmessages:CreateDataChannel
                  - ssmmessages:OpenControlChannel
                  - ssmmessages:OpenDataChannel
                Resource: "*"
  InstanceProfile:
    Type: AWS::IAM::InstanceProfile
    Properties: {Roles: [!Ref Role]}

  LaunchTemplate:
    Type: AWS::EC2::LaunchTemplate
    DependsOn: Token
    Properties:
      LaunchTemplateName: !Ref AWS::StackName
      LaunchTemplateData:
        ImageId: !Ref ImageId
        IamInstanceProfile: {Name: !Ref InstanceProfile}
        SecurityGroupIds: [!GetAtt SecurityGroup.GroupId]
        MetadataOptions: {HttpTokens: required, HttpPutResponseHopLimit: 2}
        BlockDeviceMappings:
          - DeviceName: /dev/xvda
            Ebs:
              VolumeType: gp3
              VolumeSize: !Ref DiskSize
              Throughput: 500
              Encrypted: true
              DeleteOnTermination: true
        # User data runs at the first boot only, so it just installs a service. A rehearsal sets ROOT.
        UserData:
          Fn::Base64: !Sub |
            #!/bin/bash
            set -e
            mkdir -p "$ROOT"/etc/systemd/system "$ROOT"/usr/local/bin
            useradd --system --home-dir /var/lib/tideover tideover

            cat >"$ROOT"/etc/tideover.env <<'END'
            AWS_REGION=${AWS::Region}
            AWS_DEFAULT_REGION=${AWS::Region}
            AWS_EC2_METADATA_SERVICE_ENDPOINT=${MetadataUrl}
            STACK=${AWS::StackName}
            BUCKET=${Bucket}
            TOPIC=${Topic}
            MAX_ON_DEMAND_COUNT=${MaxOnDemandCount}
            ON_DEMAND_CHECK_SECONDS=300
            END

            cat >"$ROOT"/etc/systemd/system/tideover.service <<'END'
            [Unit]
            Wants=network-online.target
            After=network-online.target
            StartLimitIntervalSec=0
            [Service]
            User=tideover
            StateDirectory=tideover
            EnvironmentFile=/etc/tideover.env
            ExecStartPre=-+/usr/bin/dnf install --assumeyes python3.11 mdadm
            ExecStartPre=-+/usr/sbin/modprobe fuse
            ExecStartPre=-+/usr/local/bin/tideover-machine mount-disks
            ExecStart=/usr/local/bin/tideover-machine serve
            TimeoutStartSec=600
            Restart=on-failure
            RestartSec=10
            KillMode=mixed
            OOMPolicy=continue
            TimeoutStopSec=120
            LimitNOFILE=524288
            TasksMax=infinity
            [Install]
            WantedBy=multi-user.target
            END

            cat >"$ROOT"/usr/local/bin/tideover-machine <<'END'
            #!/bin/bash
            # `serve` runs the agent, `notify` publishes an event, and other commands go to tideover.
            set -a
            # shellcheck source=/dev/null
            [ -n "$STACK" ] || . /etc/tideover.env
            home=$ROOT/var/lib/tideover
            [ "$1" = mount-disks ] || PATH=$home/venv/bin:$PATH # That command runs as root.
            AWS_RETRY_MODE=standard AWS_MAX_ATTEMPTS=10
            TIDEOVER_STORE=s3://$BUCKET/store TIDEOVER_TOKEN_FILE=$home/token
            set +a

            retry() {
                for delay_seconds in 1 4 16 0; do
                    "$@" && return
                    sleep $delay_seconds
                done
                return 1
            }
            read_metadata() {
                local url=$AWS_EC2_METADATA_SERVICE_ENDPOINT/latest token
                local curl=(curl --silent --show-error --fail --noproxy '*' --max-time 5)
                token=$("${!curl[@]}" -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60' "$url/api/token") &&
                    "${!curl[@]}" -H "X-aws-ec2-metadata-token: $token" "$url/meta-data/$1"
            }
            publish_message() {
                aws sns publish --topic-arn "$TOPIC" --subject "$STACK: $1" --message "$STACK: $2" >/dev/null
            }
            # Runs as root at each start. The agent needs nothing that an earlier one has left there.
            mount_disks() {
                local devices
                mapfile -t devices < <(realpath -qe "$ROOT"/dev/disk/by-id/nvme-Amazon_EC2_NVMe_Instance_Storage_* | sort -u)
                if [ ${!#devices[@]} = 0 ] || mountpoint -q "$home/work"; then return; fi
                mdadm --stop "$ROOT"/dev/md/*tideover* 2>/dev/null # After a reboot it is assembled already.
                mdadm --create /dev/md/tideover --run --force --level 0 --raid-devices ${!#devices[@]} "${!devices[@]}" &&
                    mkfs.xfs -qfK /dev/md/tideover && mkdir -p "$home/work" &&
                    mount -o noatime /dev/md/tideover "$home/work" && chown tideover: "$home/work"
            }
            add_on_demand_machines() {
                local count
                count=$(aws autoscaling describe-auto-scaling-groups --auto-scaling-group-names "$STACK-on-demand" \
                    --query 'AutoScalingGroups[0].DesiredCapacity' --output text) || return
                count=$((count + $1 < MAX_ON_DEMAND_COUNT ? count + $1 : MAX_ON_DEMAND_COUNT))
                aws autoscaling set-desired-capacity --auto-scaling-group-name "$STACK-on-demand" --desired-capacity $count
            }
            # A draining node keeps its ranks until the job has enough other nodes.
            yield_to_spot_machines() {
                while sleep "$ON_DEMAND_CHECK_SECONDS"; do
                    case $(cd job && tideover status --json | grep '^  "state"') in
                    *paused* | *starting*) add_on_demand_machines 1 ;;
                    *running*) (cd job && tideover drain --timeout 1s "$instance_id") 2>/dev/null ;;
                    esac
                done
            }
            notify() {
                if [[ $TIDEOVER_EVENT = waiting && $TIDEOVER_EVENT_MESSAGE =~ has\ ([0-9]+)\ of\ ([0-9]+)\ nodes ]]; then
                    add_on_demand_machines $((BASH_REMATCH[2] - BASH_REMATCH[1]))
                fi
                publish_message "$TIDEOVER_EVENT" "$TIDEOVER_EVENT_MESSAGE"
            }
            stage_job() {
                (umask 077 && aws secretsmanager get-secret-value --secret-id "$STACK-token" \
                    --query SecretString --output text >token) &&
                    aws s3 sync --only-show-errors --exact-timestamps "s3://$BUCKET/job/" job/ || return
                if [ -d job/bin ]; then chmod -R +x job/bin; fi # S3 keeps no file modes.
                if [ -d job/wheels ]; then
                    python3.11 -m venv venv &&
                        venv/bin/pip install --quiet --no-index --no-deps job/wheels/*.whl
                fi
            }
            run_agent() {
                (cd job && exec bash agent.sh) &
                agent_pid=$!
                # The signal ends `wait` early.
                trap 'kill -TERM $agent_pid; wait $agent_pid; exit 0' TERM
                wait $agent_pid
                exit_code=$?
                trap - TERM
            }
            # A job computes on while S3 refuses its writes, so an old status does not prove its end.
            has_live_node() {
                local status address
                status=$(aws s3 cp "s3://$BUCKET/$1"status.json -) && [ -n "$status" ] || return 0
                grep -o '"address":"[^"]*' <<<"$status" | cut -d '"' -f 4 | tr : / |
                    while read -r address; do
                        timeout 5 bash -c ": </dev/tcp/$(printf %q "$address") && echo live" 2>/dev/null &
                    done | grep -q live
            }
            # A coordinator rewrites its job's status every few seconds. An error counts as running.
            is_any_job_running() {
                local list=(aws s3api list-objects-v2 --bucket "$BUCKET" --output text) prefixes written_at
                prefixes=$("${!list[@]}" --prefix store/ --delimiter / --query 'CommonPrefixes[].Prefix') || return 0
                for prefix in $prefixes; do
                    written_at=$("${!list[@]}" --prefix "$prefix"status.json --query 'Contents[0].LastModified') || return 0
                    [ "$written_at" = None ] && continue
                    (($(date +%s) - $(date -d "$written_at" +%s) < 600)) && return
                    has_live_node "$prefix" && return
                done
                return 1
            }
            serve() {
                cd "$home" || exit
                instance_id=$(retry read_metadata instance-id) && address=$(retry read_metadata local-ipv4) &&
                    life_cycle=$(retry read_metadata instance-life-cycle) || exit
                export TIDEOVER_NODE_ID=$instance_id TIDEOVER_LISTEN=$address:0 \
                    TIDEOVER_WORK_DIRECTORY=$home/work TIDEOVER_NOTICE_SOURCE=aws \
                    TIDEOVER_METADATA_URL=$AWS_EC2_METADATA_SERVICE_ENDPOINT \
                    TIDEOVER_NOTIFY_COMMAND="tideover-machine notify"
                exit_code=1
                if retry stage_job; then
                    if [ "$life_cycle" = on-demand ]; then yield_to_spot_machines >/dev/null & fi
                    watcher_pid=$!
                    # Exit code 1 is a failed job or a crashed agent. The next start tells them apart.
                    for _ in 1 2 3; do
                        run_agent
                        case $exit_code in 0 | 2 | 3 | 75) break ;; esac
                    done
                    [ -z "$watcher_pid" ] || kill "$watcher_pid"
                fi 2>>log
                aws s3 cp --only-show-errors log "s3://$BUCKET/machines/$instance_id.log"
                case $exit_code in
                0 | 3) has_ended=true ;;
                75) (cd job && tideover status --json) | grep -q '^  "state": "stopped"' && has_ended=true ;;
                *)
                    action="It is replaced."
                    is_any_job_running || { has_ended=true action="No job runs, so the group is scaled to 0."; }
                    publish_message "a machine cannot run its agent" "$instance_id failed. $action"$'\n'"$(tail -n 20 log)"
                    ;;
                esac
                # After a failure here, systemd starts the service again.
                if [ -n "$has_ended" ]; then
                    # The machine's own group is the last, since that ends this script.
                    groups=("$STACK-on-demand" "$STACK")
                    [ "$life_cycle" = on-demand ] && groups=("$STACK" "$STACK-on-demand")
                    for group in "${!groups[@]}"; do
                        retry aws autoscaling set-desired-capacity --auto-scaling-group-name "$group" --desired-capacity 0 || exit
                    done
                else
                    option=--no-should-decrement-desired-capacity
                    [ "$life_cycle $exit_code" = "on-demand 75" ] && option=--should-decrement-desired-capacity
                    retry aws autoscaling terminate-instance-in-auto-scaling-group --instance-id "$instance_id" $option
                fi
            }
            case $1 in
            serve) serve ;;
            notify) notify ;;
            mount-disks) mount_disks ;;
            *) cd "$home/job" && exec tideover "$@" ;;
            esac
            END

            chmod +x "$ROOT"/usr/local/bin/tideover-machine
            systemctl enable --now --no-block tideover.service

  PlacementGroup:
    Type: AWS::EC2::PlacementGroup
    Condition: IsClustered
    Properties: {Strategy: cluster}

  # The groups start empty. The template sets no desired capacity, so an update never resizes them.
  Group:
    Type: AWS::AutoScaling::AutoScalingGroup
    DependsOn: [DefaultRoute, SubnetRoutes, S3Endpoint, PeerIngress]
    Properties:
      AutoScalingGroupName: !Ref AWS::StackName
      MinSize: "0"
      MaxSize: !Ref MaxMachineCount
      # With one zone there is no zone rebalancing. Both kinds end instances without a notice.
      VPCZoneIdentifier: [!Ref Subnet]
      CapacityRebalance: false
      PlacementGroup: !If [IsClustered, !Ref PlacementGroup, !Ref AWS::NoValue]
      MixedInstancesPolicy:
        InstancesDistribution:
          OnDemandPercentageAboveBaseCapacity: 0
          SpotAllocationStrategy: price-capacity-optimized
        LaunchTemplate:
          LaunchTemplateSpecification:
            LaunchTemplateId: !Ref LaunchTemplate
            Version: !GetAtt LaunchTemplate.LatestVersionNumber
          Overrides:
            - InstanceType: !Select [0, !Split [",", !Ref InstanceTypes]]
            - InstanceType: !Select [1, !Split [",", !Ref InstanceTypes]]
            - InstanceType: !Select [2, !Split [",", !Ref InstanceTypes]]
            - InstanceType: !Select [3, !Split [",", !Ref InstanceTypes]]

  # It is outside the placement group, whose lack of capacity may be why it is needed.
  OnDemandGroup:
    Type: AWS::AutoScaling::AutoScalingGroup
    DependsOn: [DefaultRoute, SubnetRoutes, S3Endpoint, PeerIngress]
    Properties:
      AutoScalingGroupName: !Sub ${AWS::StackName}-on-demand
      MinSize: "0"
      MaxSize: !Ref MaxOnDemandCount
      VPCZoneIdentifier: [!Ref Subnet]
      MixedInstancesPolicy:
        InstancesDistribution:
          OnDemandPercentageAboveBaseCapacity: 100
          OnDemandAllocationStrategy: lowest-price
        LaunchTemplate:
          LaunchTemplateSpecification:
            LaunchTemplateId: !Ref LaunchTemplate
            Version: !GetAtt LaunchTemplate.LatestVersionNumber
          Overrides:
            - InstanceType: !Select [0, !Split [",", !Ref InstanceTypes]]
            - InstanceType: !Select [1, !Split [",", !Ref InstanceTypes]]
            - InstanceType: !Select [2, !Split [",", !Ref InstanceTypes]]
            - InstanceType: !Select [3, !Split [",", !Ref InstanceTypes]]

Outputs:
  Bucket:
    Value: !Ref Bucket
